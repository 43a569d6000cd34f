# Terms that a fine score carries over from the screen

The rule here has been replaced by [priors](priors.md).

## The problem

A fine score has four terms for each workload: packed, drained, scattered, and the worst failure. It ran them all.
On a whole job of ten teams, fine scores took 33,000 core-seconds, where 16,000 are allowed for them and the final ones together. Teams 09 and 10 took 24,000 of that.
Half of their time went to scattered jobs, which have a tenth of the weight.

A prototype had taken the scattered step and the slowdown from the screen for every wiring. That failed on some teams, and nothing in it could tell on which.

## What the screen knows

The logs of that job have 19,000 wirings with both scores, and 244 with a final one too. These are the fine term over the screen's, less the same for the packed job.
They are in percent, as mean ± deviation, within 10% of the fastest step. They include the fine score's own luck.

| Team, workload | The screen's delay: packed, scattered | Packed itself | Drained | Scattered | Failure |
| --- | --- | --- | --- | --- | --- |
| 01 | 7, 42 | 0.0 ± 0.3 | 0.3 ± 0.7 | -0.7 ± 2.2 | 0.9 ± 0.5 |
| 03 | 17, 27 | 0.1 ± 0.6 | 0.4 ± 0.7 | -0.3 ± 2.6 | 0.7 ± 0.9 |
| 06 | 5, 30 | 0.0 ± 0.3 | 0.0 ± 0.5 | **-8.5** ± 3.4 | 1.1 ± 1.1 |
| 09, `moe-256` | 6, 25 | -0.1 ± 0.5 | 0.5 ± 0.7 | **-5.7** ± 3.5 | 1.4 ± 1.3 |
| 09, `dense-deep` | 1, 1 | 0.0 ± 0.1 | 0.0 ± 0.0 | -0.1 ± 0.1 | 0.0 ± 0.0 |
| 10, `sparse-2048` | 37, 56 | 0.2 ± 0.6 | 0.2 ± 0.6 | 0.2 ± 1.7 | 1.4 ± 1.2 |
| 10, `sparse-512` | 35, 44 | 0.5 ± 0.9 | 0.4 ± 1.1 | **-6.5** ± 3.5 | 2.0 ± 1.4 |

Far from the fastest, the deviations are two to five times as large. One drained draw is itself 0.5 to 1.5% from the final mean, so on a heavy team a run adds little to the screen.

Each short cut by itself, for every wiring, against final scores of six to eight random wirings near the fastest:

| Miss of the whole step, % | 01 | 03 | 06 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| Every term run | 0.05 ± 0.38 | -0.31 ± 0.31 | 0.03 ± 0.13 | -0.10 ± 0.19 | 0.16 ± 0.11 | -0.11 ± 0.16 |
| Scattered from the screen | -0.03 ± 0.16 | **-0.51 ± 0.59** | **0.83** ± 0.43 | -0.12 ± 0.20 | 0.37 ± 0.21 | 0.13 ± 0.13 |
| Drained too | -0.30 ± 0.45 | **-0.80 ± 0.83** | **0.89** ± 0.46 | -0.25 ± 0.26 | 0.28 ± 0.18 | -0.06 ± 0.25 |
| The screen alone | -0.12 ± 0.40 | -0.52 ± 1.17 | 0.92 ± 0.41 | -0.16 ± 0.15 | 0.37 ± 0.40 | 0.03 ± 0.44 |

## The rule

The packed jobs are run first, always. So no wiring has a fine score on the screen's word alone, and each has a measure of how well the screen knows it.

A term's error joins that miss, a tenth of the term's own delay, and for a drained job half of its distance from the packed one. On the 18 workloads of the logs, true misses near the fastest were 0.1 to 1.6 times that for drained jobs,
0.4 to 3.8 times for scattered ones, and 0.1 to 2.4 times for failures. We take 0.6, 1.8 and 1.

A term is carried over if running it would take more than 0.5 s to remove the variance that the score aims at, and while the carried errors together are within that aim. Its work is guessed from the packed run's count.
The error is saved with the score. Those of scattered terms add up, and those of drained ones count as independent.

Two kinds of job are always run. One is a job on few servers, whose draws differ too much. The other is one that a draw could leave with no route.
From 33 to 87% of each team's re-checked wirings are several unconnected networks, mostly rails, so "one network" would have been too strict a test. But if every server reaches the same networks by the same GPUs, a draw that moves whole servers strands nothing that the packed job does not.

## The result

Times are processor seconds on a busy machine, for ten random front wirings of each team. They include [cheaper runs](cheaper-runs.md), which are most of team 04's gain.
The misses are against the whole job's final scores, in percent, as root mean squares near the fastest. The rule's factors were read from those logs' fine scores, so this is no fully held-out test.

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds before | 0.33 | 0.22 | 0.99 | 0.91 | 0.42 | 0.75 | 0.16 | 0.72 | 8.0 | 6.2 |
| After | 0.36 | 0.22 | 1.00 | 0.39 | 0.40 | 0.56 | 0.16 | 0.64 | 1.8 | 3.0 |
| After, on 48 random re-checks of the job | 0.32 | 0.20 | 0.76 | 0.50 | 0.49 | 0.68 | 0.34 | 0.79 | 2.4 | 2.0 |
| Miss before | 0.43 | 0.04 | 0.39 | 0.28 | 0.24 | 0.15 | 0.11 | 0.26 | 0.10 | 0.37 |
| After | 0.43 | 0.04 | 0.40 | 0.33 | 0.23 | 0.18 | 0.14 | 0.26 | **0.32** | 0.29 |

Over all 244 finalists the miss went from 0.29 to 0.30% near the fastest, and stayed at 0.80% elsewhere. Resilience missed by 0.0025 both times. In saved errors the miss fell from 1.0 to 0.7.
On the random wirings, against final scores, it went from 0.26 to 0.29% near the fastest, and from 0.85 to 0.87% elsewhere.

**The aims of 0.1 s, and 0.7 s on teams 09 and 10, are missed by two to ten times.**

A failure's run now also counts for a quarter of its weight, since resilience has twice the tolerance of a step. That halves its time on light teams. On the random wirings, resilience missed by 0.0039 before and after.

## What failed, and wrong guesses

- **That the screen's own share of contention foretells its error.** The scattered step less its kindest path is 22% on team 01, which the screen gets right, and 23% on team 06, where it is 8% off.
- **That pacing's distance from its lower bound foretells a replay's correction.** At a distance of 20 to 35%, scattered replays correct 0.6% on team 01, 3% on team 03 and 7% on team 06. Leaving them out would save a quarter of a light team's time, if anything could tell these apart.
- **That the screen's failures are too mild only for want of its fluid step.** Run as a fluid under the failure's paces, they missed final slowdowns by -0.9, -1.3 and -3.0% on teams 01, 03 and 09, where the plain screen misses by -1.1, -1.4 and -2%. So failures are still run wherever they delay much.
- **A factor of 1.5 for scattered jobs, and no cap on the aim.** Team 06's miss rose from 0.13 to 0.24%, and that of two far wirings of team 09 from 1.0 to 1.6%. Lifting the cap to the packed runs' own error did the same to those two, and saved no time that we could measure.
- **A run that stops after its packed job** was not built. It needs a new stage in the log and the API. It would save about two thirds of a light team's loser, and little on teams 09 and 10, which now run little more.

## What is left

- Team 09's fine steps are now about 0.25% too slow, since the screen is on two of its scattered jobs. Like wirings share that, and the saved error covers it.
- The light teams gain little. Their terms are cheap, and each is worth its run by this rule.
- Mending the screen's scattered step for halving-doubling and for interleaved experts would let the factor fall to 1, and teams 01, 05 and 08 carry theirs.
- The wiring is screened again, which is now 10 to 15% of a heavy score. A task could bring the saved screen, if that held each workload's worst switch.
