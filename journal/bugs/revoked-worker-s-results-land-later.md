# A revoked worker's results were saved long after the revocation had returned

Kind: broken promise. Status: fixed.

Found in tests of the core. The disk filled, the only worker's token was revoked and the worker killed. When the disk was freed, 198 more of its results were saved.

Cause: The token was checked only as a result arrived. The result could then wait in its partition for any time.

Fix: Each result keeps its token's guard, and the commit that saves it holds that guard. If the guard fails, that token's pending results are dropped, and any other worker that waits for one is told to send its own. Dropping results when a worker is disconnected would not do, since a paused server learns of the revocation only after its commit.

Tests: `test_a_result_that_waits_for_room_is_not_saved_once_its_token_is_revoked` in `tests/service/core/test_workers_rights.py`, and `test_each_result_is_guarded_by_its_token_however_many_there_are` in `test_partition.py`.

Cost: one guard for each token in a commit. A commit has at most 128, so a partition that hears from over a hundred tokens at once needs more commits. Throughput was not measured.
