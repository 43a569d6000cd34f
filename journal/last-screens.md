# Why the last screens took seconds

## The problem

In the whole job on 1,000 cores, the last 0.5% of each campaign's budget took 2 to 7 s, and its last re-checks waited for that.
We expected long screens. The logs showed that the last twenty of each campaign were cheap ones. They had been queueing on agents.

With screens alone, in virtual time, 99.9% of tasks left their agent within 2 s. With re-checks in pieces the tails appeared. We then sampled where the oldest
screen of an ending campaign was, ten times a second, with five campaigns on four agents and two seeds:

| Samples in which it was | Before | With the first two rules below | With all three |
| --- | --- | --- | --- |
| In its campaign's queue. Re-checks are charged as they come, so its team was in debt, and every other went first. | 75 | 15 | 9 |
| Held back, since its team's re-checks had all the room for paused scores | 5 or more | 38 | None among the seven commonest |
| In the pool, behind re-checks' first steps and pieces | 31 | 43 | 43 |
| Not yet leased | 29 | 44 | 43 |

## The rules

1. Screens that are leased once 99% of the budget is spent go to the first free evaluator. They replace refused ones, in a chain of several round trips.
2. A screen that its search awaits, and that has been on the agent for 0.7 s, leaves its queue, and a busy machine starts no piece until it is scored.
3. A team's screens and its re-checks count apart in the limit on paused scores.

From 97% to all of the budget, the ten tails' mean was 2.2 s before, 1.9 s with the first two rules and 1.4 s with all. Single tails vary by seconds from run to run,
and the first two rules could not be told apart by themselves. None of this was timed on real machines before it was chosen.

## Not built: larger shares for heavy campaigns

Two of the ten campaigns had half of the work, so they ended last, with nothing to fill the cores during their last 15 s.
By our estimate, twice a share would still leave them last, and gain about 1 s. To end before the others they need about five shares, which might gain 6 s.
A team could then buy cores by naming a large budget, and equal shares would be gone.
