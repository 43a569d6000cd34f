# With `pp` before `dp`, the fine step is far from the screen's

Kind: wrong answer. Status: open.

Found by the tester of scores, with `fsdp` or `cp`. On textbook builds of 256 GPUs we found 0.82 to 1.20 times.

Cause: there are two. In that order the screen did not let the early all-reduce hold up the last passes' sends. And where traffic outweighs computation,
its estimate of how many stages share a link at once is rough.

Fix, of the first: on a sprayed non-blocking fabric the stages are within 2%, where they were up to 20% apart.

Open: on thin uplinks or under ECMP it is 0.82 to 1.17 times. Counting the other collectives' time in a pass was rejected on paper, since it lets a step beat a shared link.

The tester of the commands and pages saw it in the usual order too, where stages share servers. A fat tree of 40 GPUs with `tp` 2, `pp` 4, two virtual
stages, experts and one micro-batch took 0.58 s in the fine stage and 0.85 s in the screen.

That has a third cause, and the screen is the one that is wrong. Stages of ten GPUs lie unevenly on servers of eight. An expert group has one ring
in stages 0 and 3, and two rings of half the size in stages 1 and 2. But a load in `screen/transfers.py` has one size of message for all stages.
A round gives each stage its own size for every message on a link, and the mix gives all of them the largest. On four uplinks, the busiest leaf has
four messages of 0.226 s and four of 0.193 s, which take 0.42 s. The mix counts eight of 0.387 s, or 0.77 s, and with the dense gradients that puts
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

The third looks right, but is not made yet. With it, or with the first, two tests of `tests/attack/test_worst_failure.py` fail, and there was no time to
replace them and have that checked. Both rest on a wiring that the screen misjudges through this bug. With the third, the screen names its worst switch first:

- The test of the second look then compares two estimates for that one switch. `Recheck.run` paces more seeds before its first replay only if
  a switch is not the likeliest. That gave 6.93 s with an error of 0.5%, against 6.76 s with 1.1%.
- The expected failure among very many switches passes, so it needs another wiring.

Test: `tests/attack/test_interleaved_stages.py`, with an expected failure for the rest, and expected failures in `tests/attack/test_uneven_stages.py`.

Cost: none.
