# An evaluator that a debugger or a disk holds hangs the campaign

Kind: hang. Status: fixed.

Found in tests of workers. A campaign stood at 1,480 of 1,500 screens with no message.

Cause: Only the states S, T and Z counted as idle, and the wait for a killed process's end had no limit.

Fix: `service/system/watch.py` goes by processor time, in any state, and the wait ends even if the process cannot die.
The wait for its end lasts 5 s at most.

Test: `tests/service/pool/test_pool.py`.

Cost: None measured.
