# Priors from the screen, and draws by their price

## The problem

A fine score either ran a term or [carried it over](carried-terms.md) from the screen. Team 09's steps were 0.27% too slow, team 04's saved errors were too small, and the luck of a few draws pushed good wirings off fronts.
Runs were also made that told nothing: on half of all jobs the screen's drained step is within 0.1% of its packed one.

## What the screen knows

These are 470 wirings' final drained step over their packed one, less the same in the screen. They are in percent, as mean ± deviation.

| The screen's change | Exposed: under 5% | 5 to 10% | 10 to 20% | 20 to 50% |
| --- | --- | --- | --- | --- |
| Under 0.1% | 0.01 ± 0.05 | 0.00 ± 0.04 | 0.2 ± 0.3 | 0.2 ± 0.5 |
| To 0.5% | 0.0 ± 0.15 | 0.2 ± 0.5 | 0.3 ± 0.6 | 1.1 ± 2.2 |
| To 1.5% | 0.1 ± 0.4 | 0.4 ± 0.7 | 0.4 ± 0.7 | 0.7 ± 1.6 |
| To 4% | -1.0 ± 0.8 | -0.5 ± 1.4 | 1.0 ± 2.0 | 0.4 ± 2.9 |

So the error goes with the geometric mean of the change and the exposed share. The old rule had it in proportion to the exposed share, which is ten times too much in the first row.
The screen is also too kind by a third of its error, since a search keeps the wirings that its draw spares. One hashed draw errs by 1 to 3%, so three of them are often worse than the screen.

## The rule

Each term has a prior with such an error. A draw is made if it removes variance at a better rate than (0.3%)² in half a second, and the prior and the draws are weighed by their variances.
Every draw now has sketches, where only the first had. A prior that the draws belie counts as wrong by that much, and a third round may then add draws or a replay.
Scattered priors err alike in all workloads, so their errors add up, and near the fastest they count three times. That is what makes team 09 run its interleaved expert jobs.

A run also makes no sketch that could not pay, and finds the cost of one more collision on its fewest micro-batches. A light run allows 12% of its exposed share for luck that it has not seen, if that is under the old 1% of the step.

## The result

Misses are against final scores, in percent, as root mean squares within 15% of the fastest. The final scores' own errors are 0.1 to 0.3%. These rows include the [other changes](flat-profile.md), and a better scattered step in the screen.

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Tuned on, 16 finalists each: before | 0.59 | 0.07 | 0.48 | 0.11 | 0.15 | 0.17 | 0.10 | 0.23 | 0.36 | 0.20 |
| After | 0.36 | 0.04 | **0.65** | 0.09 | 0.11 | 0.12 | **0.17** | 0.19 | 0.10 | **0.25** |
| A later run's finalists: before | 1.19 | | 0.36 | 0.16 | | 0.42 | | | 0.26 | 0.29 |
| After | 1.16 | | **0.47** | 0.15 | | 0.29 | | | 0.16 | 0.25 |
| Seconds on 16 other random re-checks: before | 0.34 | 0.22 | 0.62 | 0.37 | 0.38 | 0.52 | 0.20 | 0.49 | 2.17 | 2.76 |
| After | 0.27 | 0.19 | 0.50 | **0.42** | **0.42** | **0.54** | 0.16 | 0.48 | 1.65 | 2.27 |

Figures in bold are worse. The seconds are of old and new at once, on a busy machine. On the eight random re-checks that were tuned on, the sum fell by a third, and here by only 15%. `examples/16k.yaml` went from 0.55 to 0.43 s.
**The aims of 0.1 s, and 0.7 s on teams 09 and 10, are missed by 1.6 to 5 times.**

Team 09's mean miss went from 0.27 to 0.07%, and on the later run from 0.11 to 0.00%. Team 04's misses were 0.7, 1.1 and 0.65 times their saved errors on three samples, and are 0.65, 0.9 and 0.7 times.
On most teams that ratio is 0.2 to 0.6, but the final scores share the short cuts that the saved error also covers.

On seven campaigns that were never looked at, with 34 wirings from short searches and two sets of draws, the time fell from 0.18 to 0.13 s. The miss was 0.19 and then 0.18% near the fastest, and 0.67 and 0.65% elsewhere.
Two scores of one wiring differed as much as before, with a deviation of 0.35%. **So the gain was taken as time, and there is no less luck.**

| Four finalists each, old and new at once | 03 | 06 | 09 | 10 |
| --- | --- | --- | --- | --- |
| Core-seconds of a final score | 13.5, **15.8** | 15.1, 14.0 | 21.2, 17.5 | 17.7, **17.8** |
| Longest run, s | 1.07, 0.89 | 1.06, 0.88 | 2.44, 1.77 | 1.32, 1.15 |

A final score's draws have a budget of work, so cheaper runs mostly buy more of them. Team 03's time goes with the spread that its first draws happen to show.

## What failed, and wrong guesses

- **Stratified placements.** Over 48 drained draws of ten wirings, the part of the variance that wirings share is 14 to 27%. The hosts missing from the first stage explain half of that on team 08, and a tenth or less elsewhere.
- **That team 03's drained misses were luck.** They are the light replay's, which leaves out links that pacing loads to 90 to 99%, and is 1 to 3% too fast there. The screen errs the same way, so the prior makes it worse.
- **A replay only where the prior's change is large.** Where the screen had none and the draws had 14%, a score was 3% too slow. The third round now goes by the draws.
- **A prior for the packed job** was not built. It would have halved the variance on team 01, but a fine score would then hide how far the screen is off, and the race learns from that.

## What was left

Both were since taken up, in [the draws](where-the-variance-is.md) and [the long runs](long-runs.md).

- [Two scattered draws can agree](bugs/two-scattered-draws-agree.md) where a third of all draws are 30% slower. That is team 01's 1.16% above. Draws that belie the screen now lead to up to sixteen.
- A BCube of team 09 takes 40 core-seconds. Half is its screen, made again. Most of the rest is spraying all-to-alls to leaves that have no twins, in runs of 3 s, which the counted work leaves out. Lanes could hold transfers in the place of twins.
