# Why final replays run too fast, and a cure for two causes of three

The cure is `experiments/stragglers/stragglers.patch`. It is not in 0.6.0: it changes the bits of final scores, and was ready only after those were frozen.

## The problem

A final run could [miss a replay of every flow by over 0.5%](bugs/short-cuts-miss-their-tolerance.md). We blamed pools for hiding a scattered all-to-all's collisions.
**That guess was wrong.** The recorded case is a packed job, and what pools hide there are its other flows. Taking each short cut by itself showed three causes.

1. **A pool dilutes a straggler.** A ring's flow that collides stays on its own NICs longer than the rest do on theirs. An all-to-all waits for the worst NIC, but a pool spreads that flow over all.
2. **Pacing hides hot spots.** It slows all of a transfer's flows to the slowest, so a resource that it loads to under 60% can still fill. One drained dragonfly is 3.1% too fast for that alone.
   Its replay does not count as coarse, so it claims no error for short cuts.
3. **A replay that follows no flows** is too fast by up to 2.4%. Scattered all-to-alls get one on a pipeline of 16 stages, from 1,024 GPUs. At 16,384, so do some packed runs of team 09.

## Options

Each cell has the miss in %, and the work in millions of uses. All are one seed of a mixture of experts on 512 GPUs.

| Replay | Fat tree, packed | The same, one flow a pair | Dragonfly, drained | Thin multi-plane, packed |
| --- | --- | --- | --- | --- |
| Pools from 60% load | -0.58, 0.2 | -0.90, 0.1 | -3.09, 0.01 | -0.46, 5.6 |
| From 30% | -0.46, 0.3 | -0.71, 0.1 | 0.00, 0.1 | -0.95, 7.9 |
| From 1% | -0.45, 0.3 | -0.68, 0.1 | 0.00, 0.1 | -0.98, 7.9 |
| No pools, from 60% | -0.02, 20 | -0.10, 20 | -3.09, 0.04 | |
| One round of colour refinement | -0.12, 0.5 | -0.90, 0.1 | -3.09, 0.01 | |
| Two rounds | -0.02, 10 | -0.10, 9 | -3.09, 0.01 | |
| From 60%, with each transfer's slowest flow kept apart | -0.13, 0.3 | -0.23, 0.2 | -3.09, 0.0 | -0.53, 8.7 |
| The same from 30% | -0.05, 0.4 | -0.21, 0.3 | 0.00, 0.2 | -0.17, 11.5 |
| Its four slowest | -0.01, 1.4 | -0.08, 1.3 | 0.00, 0.9 | +0.13, 20.9 |
| Each pool's slowest member | -0.08, 0.4 | -0.20, 0.3 | 0.00, 0.2 | -0.54, 10.9 |
| **The patch:** one flow, ranked also by others' loads on its path | -0.05, 0.4 | -0.16, 0.3 | 0.00, 0.2 | -0.28, 10.8 |

The patch also doubles the work of the pooled details below the last, and offers them to scattered all-to-alls. Those two changes were not measured apart.

## Against replays of every flow

Textbook builds were run packed, drained and scattered. Cells give 0.6.0 and then the patch. The options were compared only on cases of the first row.

| Workload | Runs | Over 0.5% off | Worst, % | Root mean square, % |
| --- | --- | --- | --- | --- |
| Three mixtures of experts, 512 GPUs | 114 | 4, 0 | 3.09, 0.38 | 0.33, 0.09 |
| One of them at 2,048 | 42 | 4, 2 | 0.63, 0.72 | 0.20, 0.17 |
| Another, of 16 stages, at 1,024 | 42 | 11, 11 | 2.35, 2.35 | 0.64, 0.59 |
| Dense, 1,024 | 36 | 0, 0 | 0.47, 0.47 | 0.12, 0.12 |

So it gains much less on cases that it was not tuned on. Of the third row's eleven, seven follow no flows, and three are new, at -0.6 to +1.1%.

## Whole scores

One finalist each at 16,384 GPUs, timed once on a busy machine. There is no reference at that size.

| Team | 01 | 03 | 06 | 09 | 10 |
| --- | --- | --- | --- | --- | --- |
| The step grows by, % | 0.01 | 0.14 | 0.01 | 0.03 | 0.10 |
| Its saved error without the patch, % | 0.19 | 0.46 | 0.15 | 0.69 | 0.56 |
| Core-seconds without and with it | 11.2, 11.6 | 4.2, 9.8 | 7.1, 10.6 | 45.8, 47.7 | 27.6, 28.3 |

All five move the expected way, by under a third of their errors. Without the patch, replays are a small part of a heavy final score:

| Core-seconds | Paths | Routing | Hashing and loads | Pacing and its tables | Sorting flows and replays |
| --- | --- | --- | --- | --- | --- |
| Team 09 | 1.9 | 8.3 | 12.0 | 16.5 | 5.7 |
| Team 10 | 5.7 | 7.2 | 7.2 | 3.2 | 3.4 |

Team 09's longest run is its scattered dense job: 2.3 s of pacing and 1.0 s of replay, over three seeds. Team 10 finds its paths again for each failure, at about 0.15 s.
