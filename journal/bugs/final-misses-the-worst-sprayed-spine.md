# A final score could miss the worst spine of an uneven, sprayed wiring

Kind: a wrong answer. Status: fixed in final scores.

Found by a model acting as a tester of [spraying by the loads](../spraying-by-the-loads.md), before its release. On 7 of about 375 random two-tier wirings, a final score's worst step was up to 33% below that of an outage. One's resilience was 0.486 in place of 0.374.

Cause: the final stage fails one of each set of switches that have the same paces in the screen. Two spines often tie there, since one link sets the pace. The final stage can now steer round one of those failures and not round the other, and it failed only the first.

Fix: on an uneven sprayed wiring, switches with different links to other switches are also suspects apart, the worst in the screen first. The first two cases now have their outages' steps.

Left: a fine score fails only the screen's worst switch, so it can still miss the other. In the second case it has 0.366 s with an error of 5.8%, for 0.468 s. A large fabric's final score fails only as many suspects as its work allows.

Test: `test_two_sprayed_spines_that_tie_in_the_screen_are_both_failed` in `tests/simulate/test_worst_switch.py`. It is expected to fail for a fine score.

Cost: up to 64 more paced runs in the final score of an uneven wiring, within the same limit on suspects. It was not timed.
