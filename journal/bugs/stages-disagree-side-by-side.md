# With `pp` before `dp`, the fine step is far from the screen's

Kind: wrong answer. Status: open.

Found by the tester of scores, with `fsdp` or `cp`. On textbook builds of 256 GPUs we found 0.82 to 1.20 times.

Cause: there are two. In that order the screen did not let the early all-reduce hold up the last passes' sends. And where traffic outweighs computation,
its estimate of how many stages share a link at once is rough.

Fix, of the first: on a sprayed non-blocking fabric the stages are within 2%, where they were up to 20% apart.

Open: on thin uplinks or under ECMP it is 0.82 to 1.17 times. Counting the other collectives' time in a pass was rejected on paper, since it lets a step beat a shared link.

Stages that straddle servers had [a third cause](stages-that-straddle-servers.md).

Test: `tests/attack/test_interleaved_stages.py`, with an expected failure for the rest.

Cost: none.
