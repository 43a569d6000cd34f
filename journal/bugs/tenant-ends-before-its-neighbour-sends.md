# A tenant's run ended before its slower neighbour had begun to send

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. Two plain tenants shared a trunk. The small one's final step was 0.550 s, with a slowdown of 1.000 and an error of 0. Simulating that one link gives 0.77 s, and the screen gave 0.80 s.

Cause: the tenant made as many steps as fitted into its neighbours' steps *on an infinitely fast fabric*. A neighbour that mostly sends is far slower than that. The count was also rounded to the nearest, and cut at 40,000 tasks. Both lose the end of the neighbour's step, which is where its gradients are.

Fix: each run first paces a race of all the tenants on its own wiring, draw and failure. The tenant then runs until it ends the step in which the slowest neighbour ends its first. If that needs too many tasks, the neighbours' steps are compressed in time, at the same rates.
The screen's times were the suggested source. They were not used, since a run would then depend on more than its wiring and its part, and a failure or a draw changes them.

The small tenant now takes 0.730 s. That is the mean of its first five steps, and is 5% under the long run's, because the last of them reaches into the neighbour's next computation.

A first version ran only as long as a *shortened* neighbour's plan. The existing test of such neighbours then missed by 2%, as one thin burst fell between two sends. So such a neighbour now repeats its plan for as long as its whole step takes.

Tests: the first two in `tests/simulate/test_together.py`, against a simulation of one link.

Cost: one more paced seed in each run of a tenant, and more steps on thin fabrics. See [the figures](../one-failure.md#the-cost).
