# An evaluation waits for ever at a server whose workers cannot save it

Kind: hang. Status: fixed.

Found in tests of the store's fixes, and shown on three real nodes with `python -m validation.unfit_owners evaluation`. One worker reaches only the first node, and the other only the rest,
which [own every partition](workers-that-share-no-server-stall.md). An evaluation that was sent to the first server had no answer after 45 s. The other two answered in 0.2 s.
In another run, the second server gave none either. The commands would not try another server, since this one gave signs of life. This breaks `refuses`.

Cause: the server that is asked leases the evaluation to one of its own workers. That hands it back after 10 s, as it cannot reach the partition. Such a setback
says nothing of the wiring, so it was not counted, and the same worker got it again.

Fix: once all its workers, or three of them, have handed it back for that reason, the server answers 503. A server that relayed the request then does it itself, and the commands try another.

Cost: the caller waits 10 s for each such worker.

Test: `test_a_server_whose_workers_can_save_nothing_leaves_an_evaluation_to_another` in `tests/service/core/test_unfit_owners.py`.
