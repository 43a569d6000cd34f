# A long search slowed to a third in the last 4% of its budget

Kind: a wait. Status: fixed.

Found by a run of 0.8.0 at the stated limits, in which saving stopped for 15 s near 985,000 results. It had not repeated with invented scores.

Cause: Invented evaluators put no wiring off, and real ones put off up to 40% of the proposals. From 96% of the budget on, each report of a promising one asks for a recall. That held all put-off wirings against the front three times, only to find that there were too many to recall.
So it ran in nearly every step. With a tenth of the bounds put off, there were 15,000 promising wirings and a front of 13,000, and it took 0.4 to 0.5 s a step.

Fix: If the latest 1,024 already have too many promising ones, no recall is due. And `Staircase`, which all matching rests on, is now [a range tree](../range-tree.md).

| A million invented results on one busy machine, one run each | Before | After |
| --- | --- | --- |
| Results a second, from 96% of the budget | 730 to 1,020 | 2,500 |
| From 943,000 to the end of the budget, s | 58 | 27 |
| The longest pause in saving, s | 1.6 | 1.8 |

**The pause of 15 s was not reproduced.** The steps grow with the put-off wirings, of which that run may have had several times as many. The other suspect is a takeover, which [takes 13 to 15 s](../checkpoints-of-a-search.md) at that size, and follows if no worker can hold a copy for 30 s. That run's logs were not kept.
The pauses that are left are the planner's rounds, of about 2 s each.

Test: `test_a_recall_is_ruled_out_early_only_if_too_many_are_promising` in `tests/service/core/test_copies.py`.

Cost: About 12 ms more for a recall that is due.
