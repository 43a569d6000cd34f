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

A sound cure is to let the outage stand, and to let a bound count a guessed failure only by its outage or its kindest path. Every bound that the table now ends would then need an outage of 3 to 6 ms for each guess. That was not built.

Test: the last of `tests/simulate/test_one_failure.py`, which is expected to fail.
