# Each wiring in its best layout

## The problem

At 2,048 GPUs, the gap between two fabrics swung from +14% to -4% with the job's parallel layout. A buyer tunes the layout to the fabric, so each wiring should be scored in its own best.

## Options

| Option | Verdict |
| --- | --- |
| The layout as a gene | The search would pay for every pair, and one wiring would have several keys. |
| Layouts inside the screen | It could share the routes, but every table of the screen assumes one job. |
| One evaluator for each layout, and a choice above them (chosen) | Neither simulator changes, and a campaign with one layout never meets it. |

The screen chooses. The fine and final stages, and all failures, use that choice, so two layouts within the screen's error may be chosen wrongly.

Layouts are tried in order of their steps on an infinitely fast fabric. One that cannot beat the best so far is skipped.
The others get that step as a made-up rival, so the screen's own bounds stop them early.
A wiring is bounded only if one rival dominates the best of all its layouts' bounds.
Resilience is measured against the best layout's ideal step, or a slow layout would look resilient.

## The cost

The aim was four layouts for under twice the cost of one. These are means over 150 wirings from each of two searches at 16,384 GPUs, on busy cores:

| Search | Against a front of 120 | Exact screens |
| --- | --- | --- |
| Team 02 | 72.8 ms against 39.0 (1.87 times) | 118 against 68 (1.7) |
| Team 03 | 97.2 ms against 49.8 (1.95 times) | 113 against 48 (2.35) |

Three or four different layouts won in each. The margin is too thin to hold for every job.

## `auto`

A closed-form estimate ranks every 1F1B layout at a whole NIC, a half, a quarter and an eighth, and the best that fits in memory is taken at each. That takes 0.1 to 0.3 s.

For five jobs on four wirings at 256 GPUs, all 55 to 302 layouts were screened. The best of `auto`'s four was 0 to 4.8% slower than the best of all.
The first estimate left out NCCL's latency and was 9.6% off in one case. It was mended after seeing that case, so the 4.8% is not a held-out figure.
