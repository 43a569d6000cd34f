# A sound wiring is given up for good because its workers were killed

Kind: broken promise. Status: fixed.

Found in tests of the last fixes, on one node with a campaign of 2,048 GPUs. The only worker was killed 0.15 s after each connection, 39 times in three minutes,
and then a worker was left alone. The campaign ended as `done` with the textbook `zcube` never re-checked, since it had "lost its worker".
With no kills nothing was left out. But killing machines is promised to cost only time.

Cause: [Counting lapsed leases](task-that-ends-its-worker-is-tried-for-ever.md) cannot tell a task that ends its worker from workers that are killed.

Fix: The count now only makes a task a suspect, which keeps its place in the budget. When the search has nothing else to give, a suspect is tried alone, three times,
on a worker that has lived without it: for 3 s, and then for twice as long as the last one had to, with the time that it lasted under the task. While workers are
killed at any steady pace none lives long enough, and the campaign waits and says so. One that fails all three gets a fourth if anything is saved afterwards.
Each wait is stretched by lot, up to twice, or a sound wiring would share every trial with another campaign's fatal one.
At first that did not hold for [evaluators that are killed under a living worker](killed-evaluators-cost-a-sound-wiring.md). The code is `service/common/suspects.py`.

Wrong guess: Leaving it out as before, and offering it again just before `done`. By then the budget has no room for a screen.

Test: `tests/service/core/test_setbacks.py`.

Cost: A wiring that does end its worker ends three or four more, and takes half a minute longer to be left out, or some ten times as long as it takes to end one.
Kills that strike only while that task runs, through all its trials, still cannot be told from its own doing.
