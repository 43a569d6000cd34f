# Spending a fine score where its variance is

## The problem

Fronts matched only 95 to 99% of themselves under fresh scores. We had blamed a few wirings whose scattered draws have two values.
So we scored up to 24 random front members of each of six teams under six sets of draws, and once in the final stage. The cause was more ordinary. These are deviations of the step between sets, in percent:

| Step, over the fastest | Team 01 | 03 | 06 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| Under 1.1 | 0.05 to 0.3 | 0.02 to 0.4 | 0.02 to 0.4 | 0.03 to 0.3 | 0.03 to 0.06 | 0 to 0.3 |
| From 1.15 | 0.2 to **1.5** | 0.4 to **1.5** | 0.1 to **0.8** | 0.1 to **0.8** | 0.1 to **0.8** | 0.1 to **0.7** |
| Share of the front that lies there | 54% | 45% | 37% | 36% | 72% | 65% |

The aim had been 0.3%, or 3% of exposed communication, and a job had at most three draws. So slow wirings were noisy by design, though the tolerance is 0.5% all along the front. The drained term had most of the variance.

To see what that costs, we took a log's fine scores as the truth, added such noise, and held the front that it chose against three runs' pool. The noise assumed for team 09 was on the high side.

| Matched, % | Team 01 | 03 | 06 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| With that noise | 99.2 | 97.7 | 98.9 | 98.8 | 97.1 | 96.5 |
| With half of it | 99.6 | 98.3 | 99.0 | 99.1 | 98.0 | 96.7 |
| With none | 99.7 | 98.5 | 99.0 | 99.2 | 98.1 | 96.7 |

## The roofline

One paced seed of a slow wiring's drained job spreads by 1 to 3%, and its placement by up to 3.5%. Planning a draw takes 4 to 10 ms, routing it mostly 4 to 20, and a seed 2 to 20.
At a weight of 0.45 and a spread of 3%, an error of 0.3% takes 20 draws, or 0.2 to 0.4 s. The price of variance already asked for so many. Only the cap stood in the way.

## What changed

- The third round adds draws, up to 16, and replays, up to 4, by the spread that the second has shown. Draws that belie a scattered prior count as spread by that much.
- Every run aims at 0.4%, whatever is exposed. The price of (0.3%)² is halved to a quarter of a second, which takes back up to 15% near the fastest.
- A prior may be wrong by 0.8 of what the screen missed the packed run by, and not 0.3. One drained prior was 8% too fast, claimed 1.1%, and got no run.
- A replay that follows no flows is made again with them followed, if its correction is 1% of the score.

These are up to eight front members a team from 1.14 times the fastest, under four or five sets of draws, so a deviation is itself uncertain by a sixth. The screen also changed between some of these runs. The work is counted, on 14 random re-checks of a log.

| Before, after the first three | Team 01 | 03 | 06 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| Deviation of the step, % | 0.32, 0.34 | 1.17, 0.77 | 0.63, 0.57 | 0.40, 0.26 | 0.21, 0.17 | 0.23, 0.17 |
| Miss of the final step, % | 0.57, 0.48 | 1.92, 1.50 | 0.66, 0.57 | 0.47, 0.36 | 1.13, 0.95 | 0.55, 0.44 |
| Deviation of resilience, thousandths | 5.1, 4.0 | 5.3, 3.3 | 6.4, 5.4 | 2.9, 1.9 | 0.5, 0.5 | 2.5, 2.0 |
| Work, s | 0.22, **0.25** | 0.31, **0.65** | 0.31, **0.34** | 0.37, 0.34 | 0.85, 0.74 | 1.16, **1.27** |

Near the fastest the misses stayed at 0.15 to 0.3%. Figures in bold are worse. **Teams 03 and 06 still have errors above the tolerance far from the fastest.** The wirings are those that the rule was tuned on.

By itself, on team 03, adding draws took the deviation from 1.26 to 0.98% for twice the work. The aim then took it to 0.83%, and resilience's from 0.0056 to 0.0028, for no more.
On the wiring whose scattered steps have several values, the worst of 24 misses is now 1.5%, and their root mean square 0.7%. Such misses had been up to 3%.

**Front members pay most.** On 16 frozen ones of each of eleven campaigns, `benchmarks.fine` went from 84 to 118 s, as medians of three noisy runs each. Teams 06 and 07 about doubled. That includes the closer replays below, and changes to the screen.

### Two errors that hid each other

Team 09's thin wirings had little noise, but some were 2% faster than their final scores. These are one drained job's replays, as shares of its paced step:

| Replay | Three thin wirings | Seconds |
| --- | --- | --- |
| No flows followed, half the micro-batches: the light one | 0.70, 0.67, 0.66 | 0.07 to 0.10 |
| No flows followed, the whole step | 0.65, 0.61, 0.61 | 0.06 to 0.09 |
| Flows followed, half the micro-batches | 0.75, 0.75, 0.79 | 0.12 to 0.19 |
| Flows followed, the whole step: the final one | 0.71, 0.72, 0.74 | 0.19 to 0.36 |

Fewer micro-batches are about 0.04 too slow, and leaving the flows out is up to 0.14 too fast. The count of uses had made the last row seem far dearer than it is.

| Made again from this share of the score | Team 09, 17 wirings: fine less final, % | Counted s | Team 10, 14 wirings | Counted s |
| --- | --- | --- | --- | --- |
| Never | -0.31 ± 0.89 | 0.80 | 0.28 ± 0.30 | 1.56 |
| **1%** | -0.09 ± 0.47 | 0.90 | 0.24 ± 0.28 | 1.57 |
| 0.4% | -0.04 ± 0.39 | 1.07 | 0.12 ± 0.31 | 1.73 |

## What failed

- **Draws by the saved error's own variance.** That allows for a quarter of what a placement costs, which on team 06 is several times the true spread. Slow wirings took twice the time for a tenth less noise.
- **Fewer draws where the blend leans on the prior.** It leaned most where the prior was wrong.
- **Allowing for half of an unseen collision.** The whole one is three to ten times the spread of eight seeds. Half saves up to 16% of the time, 8% on average, but the step's noise near the fastest rose by a fifth and resilience's by a third or more. Fronts come first.

## What is left

- Team 03's slow wirings are about 1% too fast in this stage. A final's checks add 1 to 2% to their drained jobs, from links that pacing loads to 90 to 99%. Following flows over those took 0.08 to 0.6 s.
  We later gave that replay more work, on 12 front wirings that are over 10% slower than the fastest. As it is, their fine scores are 0.72% too fast on average, and 0.94% off in root mean square.
  With 30 times the work that is 0.64 and 0.85%, at no cost. With 300 times it is 0.18 and 0.70%, and a score takes 1.2 s in place of 0.65. So that is the cause.
  It was not kept: the final scores' own errors are 0.45 to 1.2% there, and what it costs on wide expert groups was not measured.
- Near the fastest, saved errors are three to ten times the noise, as they also cover short cuts that final scores share.
