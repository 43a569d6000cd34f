# Making the screen agree with the fine stage

## The problem

The re-check must cover every wiring that the screen could have misplaced. With the fine step from 0
to 13% below the screen's, that was 20-25% of a 5,000-evaluation campaign.

The first guess was the expected ECMP collisions. But the gap was the same under spraying. We then
fed the screen's longest path with the fine stage's own link loads, in four ways (256 GPUs, 200
re-checked wirings, error against the fine stage in %, 10th / 50th / 90th percentile):

| Phase times | Packed MoE | Scattered MoE |
| --- | --- | --- |
| All stages at once, slowest pace for all (the screen) | -0.2 / +0.5 / +21 | 0 / +31 / +49 |
| All stages at once, each its own pace | -0.8 / -0.1 / +13 | 0 / +31 / +49 |
| Each stage alone, slowest pace for all | -7 / -0.1 / +5 | -38 / -10 / 0 |
| Each stage alone, its own pace | -11 / -0.3 / 0 | -39 / -10 / 0 |

So the cause was contention between stages, which in a real pipeline send only part of the time.

## Options

The mend is a mean-field blend of "alone" and "all at once". What to route alone (fine step over the
screen's in %, 5th to 95th percentile, on 300 wirings):

| | Step | Rank correlation |
| --- | --- | --- |
| Nothing, slowest pace for all | -13.4 to 0 | 0.987 |
| Nothing, a pace for each stage | -8.2 to +0.2 | 0.991 |
| The slowest stage, its gain given to all | -1.2 to +3.6 | 0.988 |
| Each stage of a packed all-to-all, otherwise the first | -1.0 to +1.7 | 0.995 |

The last costs about 9 ms a screen at 16,384 GPUs. The third flatters stages whose own links are slow.

A pace for each stage brought a new error under ECMP: the step ends with the unluckiest stage, and
the longest path through expected times misses that. GPT-3 at 16,384 GPUs was up to 6.1% too fast. One
more load, with all stages pooled, brought it to between -0.7% and +0.5%.

## Which switch the fine stage fails

While the screen slowed all stages alike, it could not tell a leaf under the busiest stage from its
twin under an idle one, and handed over the first. The fine stage then gave one wiring a resilience
of 0.805 where the screen said 0.750, and such wirings topped the front. The screen's failures now know their
stage. `validation.fine.failures` fails every switch in the fine stage to keep that honest.
