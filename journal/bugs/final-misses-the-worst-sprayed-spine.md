# Fine and final scores could miss the worst spine of an uneven, sprayed wiring

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of [spraying by the loads](../spraying-by-the-loads.md), before its release. On 7 of about 375 random two-tier wirings, a final score's worst step was up to 33% below that of an outage. One's resilience was 0.486 in place of 0.374.

Cause: the final stage fails one of each set of switches that have the same paces in the screen. Two spines often tie there, since one link sets the pace. The final stage can now steer round one of those failures and not round the other, and it failed only the first.

Fix: on an uneven sprayed wiring, switches with different links to other switches are also suspects apart, the worst in the screen first. The first two cases now have their outages' steps.

A fine score failed only the screen's worst switch, and had 0.366 s for 0.468 in the second case. Now, if a sprayed failure's run is over 5% milder than the screen's, it also fails the three suspects that the screen puts next.
These are its errors against the final score's failed step, on 400 random two-tier wirings of up to 96 GPUs, in logarithms:

| Runners-up are failed | Root mean square | Lowest | Over 3% too fast |
| --- | --- | --- | --- |
| Never | 4.1% | -43% | 11 |
| If the run's slowdown is 5% under the screen's | 1.8% | -33% | 4 |
| **If its slowdown or its step is** | **0.68%** | **-8.4%** | **3** |
| The same at 2% | 0.68% | -8.4% | 3 |

Slowdowns alone were a wrong guess. Where balancing also speeds the healthy step, a run can have the screen's slowdown and still be far under the screen's step for another switch.
In the three that are left, the screen itself is faster than the final failed step. A large fabric's final score fails only as many suspects as its work allows.

Test: `test_two_sprayed_spines_that_tie_in_the_screen_are_both_failed` in `tests/simulate/test_worst_switch.py`.

Cost: up to 64 more paced runs in the final score of an uneven wiring, within the same limit on suspects. It was not timed.
About 2% of team 02's fine scores and 7% of team 04's fail runners-up, and each of those takes 50 to 60% longer, or 0.3 to 0.4 s. Hashed traffic pays nothing.
