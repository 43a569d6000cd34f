# The screen's failed step can be far above its own outage

Kind: a wrong answer. Status: open.

A model found its size in the logs of a full run, in which teams 02 and 04 made 16,881 and 12,526 fine scores. Within 10% of the fastest, the screen's step was right, but its resilience was too low, and hardly ever too high:

| The screen's less the fine score's, in points | 1st percentile | 10th | Median | 99th |
| --- | --- | --- | --- | --- |
| Team 02 | -3.6 | -1.0 | 0.0 | 0.0 |
| Team 04 | -5.9 | -0.8 | 0.0 | +0.8 |

We guessed that [the weights of `spray`](spray-s-weights-ignore-the-traffic.md) were the cause. But on 31 of those failures, which were all of leaves, following the loads accounted for only about a third. These are four of them, as slowdowns:

| Job | The screen's table | Its outage | A fine run with fixed weights | By the loads |
| --- | --- | --- | --- | --- |
| Team 04's experts | 1.231 | 1.156 | 1.158 | 1.158 |
| The same, on another wiring | 1.275 | 1.189 | 1.192 | 1.158 |
| Team 04's dense job | 1.092 | 1.093 | 1.056 | 1.029 |
| Team 02 | 1.218 | 1.171 | 1.165 | 1.142 |

Cause of the largest part: the table and the outage have the same paces. The table times them along the step's longest path, and adds what the fluid step added while healthy. Under the failure, the fluid step is up to 11% of a healthy step shorter than that path. Release 0.8.0 had the same error, and its fine scores copied it.
The outage is screened anyway, but [the longer step stands](../one-failure.md#the-screen), since bounds rest on the table. So a wiring can be bounded, or left without a re-check, for a failure that is milder than it seems. Picks go by final scores.

We built the sound cure (`experiments/outages_stand`). The outage stands, and the table counts for at most a mild failure, in bounds too. These are the screen's errors of resilience on 100 re-checked wirings of each team, in points, as the mean and the root mean square.
The work is that of about 220 of the run's wirings against its last front, timed once each way in processor seconds.

| Team | Error now | With the cure | Whole screens | Work |
| --- | --- | --- | --- | --- |
| 02, sprayed | -0.33, 0.72 | -0.25, 0.64 | 14 to 26 | +22% |
| 04, sprayed | -0.38, 1.39 | -0.01, 1.16 | 6 to 12 | +41% |
| 01, hashed | +0.22, 0.91 | +0.50, 1.08 | 6 to 11 | +16% |
| 05, hashed | +0.10, 0.38 | +0.17, 0.67 | 10 to 28 | +19% |
| 06, hashed | +0.65, 1.10 | +0.71, 1.20 | 11 to 20 | +10% |

That front was of the old screens, so a new run's would bound somewhat more. But the worst errors stayed at -3.5 and -7.6 points, and hashed teams got worse: there the table's harshness offsets a screen that is too kind. So it mends the test's first case, costs every search, and was not kept.

Test: the last of `tests/simulate/test_one_failure.py`, which is expected to fail. Its second case has another cause, which was not traced: under `ecmp` with `nic_failover: server`, the table's pace of a ring is 11% above the outage's.
