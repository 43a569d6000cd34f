# A sound wiring is given up for good because its workers were killed

Kind: broken promise. Status: open.

Found by the tester of the last fixes, on one node with a campaign of 2,048 GPUs. The only worker was killed 0.15 s after each connection, 39 times in three minutes,
and then a worker was left alone. The campaign ended as `done` with the textbook `zcube` never re-checked, since it had "lost its worker".
With no kills nothing was left out. The status names the wiring, and says that the front may be incomplete. But killing machines is promised to cost only time.

Cause: It is the cost of [counting lapsed leases](task-that-ends-its-worker-is-tried-for-ever.md). The same breeder never tries such a wiring again, however sound its workers have become.

No fix was tried. Extending the campaign tries the wiring again.

Test: `tests/service/core/test_setbacks.py`, expected to fail.
