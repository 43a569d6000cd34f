# A quick fine stage, and a final stage for the few

## The problem

The screen and the fine stage shared one shuffle of the servers, and a search bred towards it. Team 01's pick was 0.83% too fast under 24 fresh shuffles, with a saved error of 0.11%, and its regret was 0.44%.
Re-checks also cost 24 s for one wiring of each of ten teams, over half of it in failures, of which 96% were dropped after a look. Yet only about 16 wirings a question need that precision, and those need more of it.

## What was tried first

On 80 wirings of teams 01 to 08 and 20 of teams 09 and 10, under 0.5.0's model. Cells give the two groups in turn. Errors are root mean squares against the old re-check under other seeds.

| Change, by itself | Gain | Step time, % | Resilience |
| --- | --- | --- | --- |
| None: the old noise | 1 | 0.15, 0.39 | 0.001, 0.001 |
| Fail only the screen's worst switch | 2.4, 2.3 | Unchanged | 0.008, 0.003 |
| The same, paced, with the healthy replay's correction | 2.7, 2.7 | Unchanged | 0.008, 0.006 |
| Fail none: the screen's slowdown times the fine step | 3.2, 3.0 | Unchanged | 0.009, 0.005 |
| Seeds aim at 0.3%, or 3% of exposed communication | 1.2, 1.2 | 0.23, 0.69 | Unchanged |
| The same, with the lightest replay | 1.2, 1.2 | 0.25, 0.82 | Unchanged |
| **Failed:** the same, with no replay | 1.3, 1.3 | 0.54, 3.5 | 0.001, 0.006 |
| **Failed:** scattered runs from the screen | 1.2, 1.1 | 0.65, 0.53 | Unchanged |
| **Chosen:** the lightest replay, and the worse of the paced failure and the screen's | 5.3, 5.6 | 0.25, 0.82 | 0.007, 0.006 |

That level's front matched 99.5% of the old one, over all 480 re-checks of a campaign. These were not worth building:

| Idea | Result |
| --- | --- |
| Any variance reduction | One seed for every run gains 1.6 to 3.7 times under ECMP, which is the ceiling |
| Common random numbers | The median correlation between wirings is 0.25 at most, for hashes and for shuffles |
| One replica for all | 8 to 16% too fast on thin fabrics, since a step waits for the unluckiest |
| Skipping micro-batches | Gains 0.9 to 1.6 times in pacing, and errs by up to 11% |
| A fixed blend of pacing and the replay that follows no flows | The right share ran from -0.08 to 0.38 |
| Following flows on fewer micro-batches | Accurate, but still 6 to 13 s |

## As built

The model has since gained a drained placement and two flows a pair. The wirings are three of the best buys of a short search of each team, at 16,384 GPUs.
Times are processor seconds on a machine with twice as many busy processes as cores, where equal runs differed by a quarter.

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The old re-check, with no drained run (*) | 1.45 | 0.27 | 2.94 | 0.62 | 0.75 | 2.71 | 0.06 | 1.17 | 9.05 | 11.28 | 30.3 |
| `fine` (*) | 0.23 | 0.13 | 0.59 | 0.34 | 0.28 | 0.51 | 0.07 | 0.65 | 3.10 | 3.53 | 9.4 |
| `final` | 2.4 | 0.6 | 3.7 | 2.3 | 4.7 | 9.8 | 0.4 | 4.9 | 15.1 | 25.2 | 68.8 |
| Its longest critical path | 0.5 | 0.3 | 1.2 | 0.3 | 0.9 | 1.4 | 0.1 | 0.7 | 1.6 | **3.4** | |
| `fine`'s saved error, % | 0.44 | 0.03 | 0.25 | 0.07 | 0.54 | 0.41 | 0.06 | 0.30 | 0.98 | 1.19 | |
| `final`'s | 0.09 | 0.01 | 0.23 | 0.05 | 0.11 | 0.20 | 0.02 | 0.10 | 0.98 | 0.77 | |

(*) With three frozen front wirings of each team as well.

So `fine` is about 3 times cheaper, not 5.5. Drained runs are a quarter of it, further scattered draws a tenth, and it screens the wiring again to learn the worst switch.
Team 10's path is that of routing one scattered all-to-all of 512 over 2,048 leaves, 2.5 s, which is not divided.
On teams 03, 09 and 10 the error is mostly that of the short cuts, which more draws would not lower.

| Against a final score under other draws and seeds | Screen | `fine` | `final` |
| --- | --- | --- | --- |
| Step: root mean square, most | 2.5%, 7.9% | 0.37%, 1.1% | 0.16%, 0.55% |
| In saved errors | | 0.61, 2.1 | 0.64, 1.7 |
| Worst failure's slowdown, in saved errors | | 0.48, 1.2 | 0.27, 0.6 |
| Resilience | 0.014, 0.041 | 0.007, 0.025 | 0.001, 0.003 |

The errors are on the safe side, partly since the reference shares the short cuts. The constants were chosen on 20 wirings of earlier searches, a few of which recur here. Those and ten more gave 0.66 and 0.47 errors.

## Each choice by itself

| Choice | Gain | Cost |
| --- | --- | --- |
| Three drained draws in `fine`, not one | Their noise in a score falls from 0.29% to 0.17%, and from 0.72% to 0.42% at worst | 9% of its time |
| Two scattered draws, not one | From 0.13% to 0.09%, and the error has a spread to count | 20% |
| Only one of those from `ep: 64` | A fifth of team 10's time | The step's miss rose from 0.33% to 0.37% |
| Further draws are one paced seed, with no sketch or refinement | A third of a draw's time, or more | None seen |
| The same draws for every wiring | Each is planned once a campaign, and wirings that differ in idle switches tie | The search never sees them, so none |
| A third round for a rough worst failure | A hashed ring's resilience was overstated by 0.020, and is by 0.006 | Up to 12 runs, only if each is short |
| The router itself notices a message with no route | Exact, and free | The screen's check would have built its tables for each of up to 128 draws |

Following flows on team 06's scattered runs, against a replay of every flow that takes a minute:

| Replay | Miss, % | Seconds |
| --- | --- | --- |
| Pacing alone | +4.4 to +9.0 | |
| The lightest, as in `fine` | -1.2 to -3.2 | 0.1 |
| The old one, which follows no flows there | -0.9 to -2.0 | 0.3 |
| Flows followed over links loaded to 90% | 0.0 | 1.7 to 4.3 |
| The same, with a window four times as wide | 0.0 to -0.1 | 1.3 to 2.4 |
| **Chosen where that does not fit:** flows followed over the links that bind | -0.15 to +0.16 | 0.5 to 0.9 |

## Wrong guesses

- That the error of a mean over draws is at least that of each run's seeds. A run of one seed claims 1 to 18% for a collision that it may have missed, where the draws really spread by 0.03 to 5%.
  Counted for every draw, it asked for the most draws nearly always. It now joins the sum of squares once. With the next change and one-seed draws, a final score fell from 11.1 s to 6.5.
- That draws should go on until 0.07%. Beside a short-cut error of 0.5% they buy nothing, so the aim is at least half of that.
- That routing costs the same on every wiring. A run that was counted as 0.2 s took 3 s, and a second round repeated it. With bundles counted, team 10's path fell from 6 s to 3.4.
- That a paced look tells how many seeds a failure needs. On a thin ring, replays differed by 1% where pacing differed by 0.3%.
