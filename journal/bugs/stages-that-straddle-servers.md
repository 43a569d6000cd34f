# The screen is up to twice as slow as the fine stage where pipeline stages straddle servers

Kind: wrong answer. Status: fixed.

Found in tests of the commands and pages. A fat tree of 40 GPUs with `tp` 2, `pp` 4, two virtual
stages, experts and one micro-batch took 0.58 s in the fine stage and 0.85 s in the screen.

Cause: the screen is the one that is wrong. Stages of ten GPUs lie unevenly on servers of eight. An expert group has one ring
in stages 0 and 3, and two rings of half the size in stages 1 and 2. But a load in `screen/transfers.py` had one size of message for all stages.
A round gave each stage its own size for every message on a link, and the mix gave all of them the largest. On four uplinks, the busiest leaf has
four messages of 0.226 s and four of 0.193 s, which take 0.42 s. The mix counted eight of 0.387 s, or 0.77 s, and with the dense gradients that put
a floor of 0.81 s under the step. The naive twin takes the same loads, so it cannot see this.

We tried three changes, on 1,062 textbook builds for small random jobs with pipelines. Each groups the stages by how many messages they send.

| Change | Result |
| --- | --- |
| The mix has each group's own size | Six builds change, all for the better. This case goes from 0.70 only to 0.82. |
| A round's one load has them too | 27 are better and 14 worse. A stage then waits for all the larger messages of a stage that shares its server. |
| The mix as in the first, and a load for each group in a round, in which no message is larger than the group's own | 38 change: 32 are better and one is worse. Their mean gap falls from 19% to 3.5%, and this case is at 0.98. |

In the third, each shuffled group needs its own lone stage: with stage 0 standing for all, one job was 10% too fast. The twin agreed on 80 wirings, and
none of 42,152 bounds was wrong. No example or benchmark campaign has such stages. One job of 4,000 GPUs had 12 loads for 5, and took under twice as long to screen.
Builds outside -2.4 to +9% fell only from 162 to 142, so most such gaps have other causes.

Fix: the third.

Test: `tests/attack/test_uneven_stages.py`. Two tests of `tests/attack/test_worst_failure.py` rested on a wiring that the screen misjudged through this bug.
They have another ring of leaves, sprayed, with the same limits.

Cost: none where stages fill whole servers.
