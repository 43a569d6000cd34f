# The screen leaves out part of an overlapped collective's latency

Kind: wrong answer. Status: fixed.

Found by comparing the stages, and again by tests of scores: with `hop_latency_us: 200` the fine step was 1.61 times the screen's, and equal to it with `dp_overlap: 0`.

Cause: the step's graph cuts a collective into a part that overlaps and one that does not. In the fine stage each part takes all the ring's steps, with smaller messages.
The screen gave each part its share of the whole time, latency included. The same held for hidden all-to-alls, and for gathers that are smaller than their scatters.

A wrong guess: that the latency was missing from the mix, as it was for [plain traffic](plain-traffic-of-several-sizes-loses-its-latency.md).

Fix: `Send.steps` says how many steps a part takes, for both stages. The screen's table of times also holds each collective's latency, and the longest path adds it by steps and not by bytes.

The new test then showed the opposite mistake. An all-reduce held up the shards beside it for a share of its whole time, though it leaves the links free during its latency.
That made the screen 44% too slow. Only its bytes hold sends up now, and 4% is left.

On eight textbook builds of team 10, the screen's step went from 0.91 to 0.94 of the fine one, to 0.94 to 0.98. Teams 01, 02 and 03 moved by at most 0.003. The rest of team 10's gap is not traced.
Those figures include [the changes to staggering](screen-charges-stages-that-do-not-send.md).

Test: `tests/attack/test_latency.py`.

Cost: none that we could measure.
