# Why the screen and the fine stage differ on the ten fronts

## The problem

Three whole searches of each benchmark campaign gave 480 to 1,220 front members that have both scores. On team 01 the fine step was up to 25% longer than the screen's, and on team 10
7% longer throughout. On teams 06 and 07 the screen was up to 3% too slow, which kept wirings from their re-checks. Only the spread of the gap within a campaign can reorder wirings.

We set the screen's time for each collective beside the fine stage's link loads. On the wirings traced they agreed, within the noise of eight hash seeds. So the gaps lie in timing and in draws, not in routing.

## Team 01: the drained draw, on thin wirings

We screened 250 members under six uniform draws, and under four more of the screen's own evenly spread kind. Cells are the median and the most.

| Step over the fastest | Wirings | Drained: uniform draws over the screen's | Over other even draws | Fine over the uniform screens | Packed: fine over the screen |
| --- | --- | --- | --- | --- | --- |
| Up to 1.1 | 89 | 1.00, 1.003 | 1.00, 1.004 | 1.00, 1.05 | 1.00, 1.02 |
| 1.1 to 1.5 | 126 | 1.01, 1.12 | 1.01, 1.12 | 1.06, 1.13 | 1.02, 1.04 |
| Beyond | 35 | 1.09, 1.18 | 1.05, 1.10 | 1.09, 1.15 | 1.03, 1.19 |

The four largest gaps are on wirings that are oversubscribed 12 or 16 to 1, and at least 2.7 times slower than the fastest. One has a drained step of 4.5 s under the screen's draw, and 6.7 to 6.9 s under seven others.
So an even draw is kinder there than a uniform one, and the search also breeds towards the one that it sees. Near the fastest neither counts.
The rest, up to 5% of a drained step there, is timing under ECMP, and was not traced further.

## Team 10: an all-to-all beside the all-reduce

| Packed step of one wiring near the fastest, s | `sparse-2048`: screen, fine | `sparse-512` |
| --- | --- | --- |
| As given | 0.320, 0.383 | 2.64, 2.87 |
| Without `pp_overlap` | 0.320, 0.383 | 2.64, 2.86 |
| Without `dp_overlap` | 0.395, 0.395 | 2.67, 2.70 |

So the screen expects the overlapped all-reduce to gain far more than the fine stage finds, which on one job is a loss. We found no single mistake behind it.
One known omission is that the overlapped phase leaves out latency, which is a quarter of the first job's all-reduce. Nine in ten wirings near the fastest have a gap of 6.2 to 9.1%, so it reorders little.

## Teams 06 and 07: sends of stages that share links

Unless `pp` comes before `dp`, a send takes its time with all stages sending. On a scattered job of team 07 that is 17 ms, against 3 ms alone, and the fine stage lies between.
We tried [the rule for stages side by side](where-the-stages-differed.md#team-02s-best-wirings-3-too-slow) there too. Cells are the standard deviation of the step's gap, in percent, on 80 members within 30% of the fastest.

| Team | 01 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 | Loads routed, all ten teams |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **As kept** | 1.75 | 1.24 | 1.01 | 0.67 | 0.67 | 0.59 | 0.49 | 0.37 | 0.97 | 385 |
| For scattered jobs | 1.75 | 1.24 | 1.02 | 0.71 | 0.67 | 0.61 | 0.50 | 0.36 | 0.97 | 385 |
| For all, with each stage's sends routed alone | 1.74 | 1.24 | 0.99 | 0.70 | 0.63 | 0.55 | 0.50 | 0.34 | 0.96 | 695 |

Team 07's worst case fell only from 3.3 to 2.5% too slow. Giving drained jobs the packed ones' term for the unluckiest stage moved nothing by over 0.1%, on five teams.

## The decision

No rule changed. None narrows the gap by a tenth, and the best nearly doubles the loads. Picks go by final scores, whose draws the search never sees.
