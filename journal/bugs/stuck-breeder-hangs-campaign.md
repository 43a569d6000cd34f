# A breeder that a debugger or a disk holds hangs its campaign

Kind: hang. Status: fixed.

Found in tests of workers. Nothing was saved for 90 s, while the status gave 84 screens a second.

Cause: Only the state T was watched for.

Fix: `service/system/watch.py` goes by processor time, in any state, and the wait ends even if the process cannot die. A
step that computes for 300 s ends too. The status says that the search was lost until a successor has caught up.

Test: `tests/service/pool/test_watch.py` and `tests/service/core/test_setbacks.py`.

Cost: None measured.
