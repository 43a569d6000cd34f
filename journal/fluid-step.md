# The screen's step as a fluid

## The problem

Near the fastest, the screen was 4.5% too fast on teams 03 and 10, and every point of that costs re-checks. Without the gradients' scatter the gap all but vanished.
Four times the [hold-up term](held-up-sends.md), capped at doubling a send, took those teams to 1.6 and 1.9%, but team 09 from 1.1 to 1.9%. So the term was located, and a factor was no cure.

We logged every task of the fine stage's pacing, and set it beside the screen's table of times. That showed four causes.

| Cause | Example |
| --- | --- |
| How far a send shares links was measured against the all-reduce with all stages sending, and then applied to its time for one stage. Folded leaves serve two stages, so they were charged half. That is why the screen overrated them. | Team 03: an all-to-all of 5.4 ms took 11.5 beside the scatter, and 8.2 in the screen |
| The dense and the experts' rounds were mixed in one load, though they follow each other and have other busiest links | Team 10: 3.9 ms became 7.9 beside one round and 15.5 beside the other |
| One time stood for all of a stage's last passes. The loss really falls on the first two, which every stage waits for in turn. | Team 10: the step lost 470 ms, and 170 in the screen |
| Scattered stages were held up only by their own scatter, and sends between passes by none | Team 08: scattered steps were 6% too fast |

The last two are about when things happen, which a table of times cannot say. And gradients were about to [go chunk by chunk](gradients-by-chunk.md), which would have outdated any formula for that.

## The design

The healthy step is an event loop over the graph, with one event a node (`fluid.py`). A pass is not cut into layers: its sends fill a share of its time.
How much two transfers slow each other comes from paces that the screen has anyway, and from a few sums of them (`contention.py`). Nothing is fitted.

Bounds and the search for the worst failure need a step that never falls when a pace rises, which no event loop with fair sharing gives. So the table of times stays, without its hold-up terms:

- The loop runs one micro-batch for each stage, or up to 128 passes. The others take the table's times for a full pipeline.
- A failure adds to the healthy step what it adds to the table's longest path.
- A bound takes each stage's time alone, which no sharing beats. The step is never less than that bound, so bounds are sound by construction.

We did not build the fine stage's pacer on expected loads. At 150 ns a task it would take about 25 ms for team 09.

## What each part gains

Errors are root mean squares of logarithms, in percent. *Teams* are 8 to 12 wirings near the fastest of each kept front, against replays under the same draws, with gradients sent as 0.7.0 did.
*Small* are 540 random pipelines on textbook builds, packed. Each row adds to the one before.

| Change | Team 03 | Team 10 | The worst other team | Small, and its range |
| --- | --- | --- | --- | --- |
| 0.7.0 | 4.5 | 4.6 | 1.1 | 3.6, -30 to +23 |
| The loop, with a meeting for each of the two largest rounds | 1.4 | 0.6 | 1.7 | 3.3, -12 to +23 |
| Channels with no meeting share only as much as the faster one loads its link | 1.2 | 0.4 | 1.3 | 2.9, -12 to +23 |
| Sends meet the all-reduce | 1.3 | 0.3 | 1.2 | 2.5, -12 to +23 |
| Most events time only their own stages again | 1.4 | 0.4 | 1.2 | 2.5, -12 to +23 |

The rest were found on the new graph, where the old formulas gave the small jobs 3.1, from -14 to +23:

| Change | What it mended | Small |
| --- | --- | --- |
| The loop, in which each neighbour with smaller messages adds its own part while it sends | A short pipeline, from 14 to 6% too fast | 2.7, -12 to +23 |
| A bound no longer takes the gather and the mixes at their crowded times | Team 09 from 1.4 to 0.3, since the step could not go below that bound | 2.5, -12 to +23 |
| Side by side, the prefixes tell which stages share links | Four stages a leaf, from 5.2 to 0.4% too fast | 2.4, -12 to +23 |
| A collective of several rounds meets itself, as stages are in different rounds | Sharded experts, from 16 to 5% too slow | 2.2, -12 to +13 |

## On the finished model

Sending gradients by chunk took away most of the first cause by itself, since only a plain pipeline's first stage now scatters beside its last pass. So the old formulas were no longer 4% off on teams 03 and 10.
The table has both screens on the same 20 wirings of each campaign, against fresh fine scores, as root mean square (mean) in percent. The wirings were bred against the new screen, but for those of teams 09 and 10.
The last four campaigns were written first, and scored only now. The old screen has the old drained draw.

| Campaign | Old formulas | Fluid | Fluid, against four final scores |
| --- | --- | --- | --- |
| 01-dense-ethernet | 0.89 (+0.2) | 0.27 (+0.1) | 0.07 (+0.0) |
| 02-llama-spray | 0.15 (-0.0) | 0.13 (+0.0) | 0.08 (+0.1) |
| 03-multiplane-experts | 0.55 (-0.3) | 0.32 (-0.1) | 0.25 (-0.2) |
| 04-big-domains | 0.60 (-0.5) | 0.27 (-0.1) | 0.45 (-0.3) |
| 05-tenants | 1.42 (-1.3) | 0.23 (-0.1) | 0.07 (-0.0) |
| 06-always-on | 0.63 (+0.6) | 0.67 (+0.6) | 0.74 (+0.6) |
| 07-thrifty-forwarding | 1.05 (+0.2) | 0.37 (-0.2) | 0.23 (-0.1) |
| 08-capped | 0.74 (-0.5) | 0.38 (+0.0) | 0.49 (-0.2) |
| 09-everything-on-offer | 0.98 (+0.9) | 0.37 (+0.2) | 0.29 (+0.1) |
| 10-small-switches | 1.03 (+1.0) | 0.64 (+0.3) | 0.80 (+0.7) |
| deep-experts | 3.57 (+3.5) | 1.25 (-0.9) | 1.23 (-0.8) |
| shards-and-context | 0.54 (-0.1) | 0.34 (+0.1) | 0.19 (+0.1) |
| short-experts | 0.92 (-0.7) | 1.18 (-1.0) | 1.24 (-1.0) |
| small-batches | 1.73 (-1.7) | 0.23 (+0.1) | 0.17 (-0.0) |

Two campaigns did not gain. Team 06 follows pacing, and `short-experts` is 1% too fast, mostly when drained or scattered. That was not traced.

## What it costs

The first loop timed every sending node again at every event, and took 300 ns a node. With slots by stage, and most events kept to their own stages, it takes 130 to 400 ns on a busy machine, and its worst cases are 2.5 times cheaper.
The mixes that no longer need routing pay for most of that. Milliseconds of processor time, before and after:

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A saved wiring, by `benchmarks.evaluator --every 4` | 13.7, 13.3 | 14.7, 15.1 | 31.7, 29.5 | 21.1, 20.8 | 20.9, 17.9 | 21.9, 23.2 | 97.0, 95.2 | 23.8, 23.1 |

Those samples' rivals are of an earlier model, so their shares of bounds are not a real search's. Teams 09 and 10 did not finish that replay, so what the weaker early bounds cost them is not known. On twelve wirings near the fastest:

| Team | 01 | 03 | 09 | 10 |
| --- | --- | --- | --- | --- |
| Packed and scattered steps, from routed loads | 0.2, 0.8 | 0.3, 0.7 | 1.6, 11.2 | 0.7, 3.1 |
| The same with their routing, as in a bound | 3.2, 3.8 | 11.0, 9.8 | 10.7, 19.2 | 34.4, 32.4 |
| The exact screen | 9.0, 10.2 | 49.7, 42.6 | 36.2, 46.1 | 159, 127 |

Team 09 pays most. One of its jobs has 32 stages of four chunks, and so 16,500 nodes, and takes over half of that time.
The cheap form is to judge a wiring by the table's bound first, and run the loop only if no rival dominates that. It was [built later](cheaper-screens.md#sketches), for long loops alone.

## What lost

| Trial | Result |
| --- | --- |
| One meeting, for the largest round only | Team 10 went from 0.3 to 0.9, though team 03 went from 1.3 to 0.9 |
| 512 or 4,096 passes in the loop | No gain over one micro-batch a stage on any team, and 0.07 on the small jobs |
| J from the load in which all messages have one size | Right in principle, but it blamed the wrong neighbour. Three tested jobs became 7 to 28% too slow. |
| max(A, J n / N) for n of N scattered stages | Team 03 gained 0.3 and team 02 lost 0.2. It is wrong where A is itself a shared link's, and the small jobs gained nothing. |
| Timing only a pass's own stage again | Four stages on one uplink were 15% too slow. With up to eight stages, a pass now concerns all. |
| Slowing the all-reduce to a send's pace wherever they have a meeting | One job was 22% too slow, as the two used different links |
| The term for the unluckiest stage's hashes | Without it, three teams with `dp_overlap: 0` are within 0.8, so it is gone |

The mix of the last passes' traffic is gone too. It was only a floor under failures, and without it the failed step's error on teams 03 and 10 went from +0.7 ± 1.1 and +0.6 ± 1.9 to +0.1 ± 1.2 and -0.5 ± 1.2.
Team 06's went from -0.4 ± 0.4 to -0.6 ± 0.7. A job of one stage now has the same floor as a pipeline.

## What remains

- The screen follows pacing. Where a replay is much faster, as on team 06's scattered halving-doubling, the screen is 7% too slow on a tenth of the weight.
- A failure does not change how long transfers hold each other up. With gradients sent as 0.7.0 did, team 03's failed step was 4.5% too fast, where it had been 6.3%.
- A scattered job's first stage stands for the others. On 512 GPUs with experts that was a lucky stage, and the screen was 9% too fast.
