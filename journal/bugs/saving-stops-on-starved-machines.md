# Saving stops, instead of slowing, on machines that are starved

Kind: hang. Status: fixed.

Found by the project's own journal: [two stalls](../fault-testing.md#one-stall), of 120 s and 41.9 s, at load averages of 94 and 160. The fault test `power` later broke `resumes` at 200 to 350.
None left logs that show its cause, so these are the ways to such a stall that a model and traces of starved clusters showed.

| Cause | Fix |
| --- | --- |
| A call to etcd was given up after 6 s, so nothing was saved while every member took longer. | A call may take 32 times the slowest recent answer, from 6 to 120 s. A member that leaves a probe unanswered gets twice as long for the next. |
| A read that had waited 2.5 s was refused just as its turn came. Once a turn took longer than that, a caller that asked again at once was refused every time. A partition saves nothing of a campaign before such reads. | A read that fits in the next call is never refused. |
| Small reads went first, so enough requests kept every larger read out. | Callers that repeat until they are answered have half of each call, oldest first, and are not refused for waiting. |
| Most reads on a busy cluster took three calls in a row, where 0.4.0 took one. | The two copies of a newer revision are read at once. |
| Submissions that came together tried up to 12 times each for the next lanes, which outlasted their callers on a slow store. | They stop trying after 2 s. Only the balance depends on it. |

| Seconds a call, in the model | Commits in the first minute, 0.4.0 | Before | After |
| --- | --- | --- | --- |
| 0.03 | 668 | 446 | 446 |
| 0.12 | 113 | 106 | 96 |
| 0.16 | 17 | 91 | 68 |
| 0.2 | 0 | 50 | 52 |
| 0.24 | 1 | 0 | 40 |

At 0.5, 1 and 2 s a call, saving now settles at over one commit for 20 calls. It was none.

A wrong guess was that slow servers keep taking each other's partitions. Starved runs had a few such takeovers, as 0.4.0 has, and saved between them.
Two reads at a time on busy machines, or judging them busy less often, halved the model's commits and made real reads no quicker.
Looking for the cause also turned up [another stall](slow-reads-stop-all-saving.md).

Cost: a member that hangs just after slow answers is waited for longer, if no other answers either. etcd still ends a request of its own accord after 6.6 s.
With a twentieth of a core for each server and syncs of 0.2 s, a read takes about 3 s, where 0.4.0 took 1.5 s. That is the price of [two copies](../two-copies.md),
and it made [health checks time out](starved-servers-time-out.md).

Tests: `tests/store/test_overload.py` and `tests/service/core/test_naming.py`.
