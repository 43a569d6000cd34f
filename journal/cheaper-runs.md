# Cheaper runs, and final scores in short pieces

## The problem

A final score took 3 to 100 core-seconds, and one piece of it up to 60 s, which set the end of every campaign. The aims were 5 to 10 core-seconds, a span of 1.5 s (5 s on teams 09 and 10), and no piece over a second.

All times here are processor times on a machine with more busy processes than cores, where equal runs differ by a quarter. The yardstick is ten random front wirings of each team, of which eight are near the fastest. The first four were looked at while tuning.

## The result

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Core-seconds before | 24 | 2.9 | 43 | 11 | 30 | 76 | 8.2 | 21 | 100 | 91 |
| After | 8.6 | 1.6 | **23** | 4.0 | 9.7 | **20** | 1.6 | 8.6 | **36** | **35** |
| Median span before, s | 5.8 | 1.5 | 11 | 0.7 | 14 | 25 | 6.6 | 6.8 | 12 | 12 |
| After | 0.9 | 0.7 | **2.1** | 0.7 | 1.2 | **2.4** | 0.6 | 0.9 | 2.6 | 4.2 |
| Longest piece before, s | 28 | 1.6 | 13 | 2.6 | 18 | 60 | 8.5 | 9.9 | 18 | 28 |
| After | 0.8 | 0.8 | **1.2** | 0.7 | **1.2** | **3.3** | 0.5 | 0.5 | **4.9** | **5.1** |
| Median saved error before, % | 0.11 | 0.04 | 0.36 | 0.07 | 0.13 | 0.18 | 0.07 | 0.11 | 0.32 | 0.58 |
| After | 0.11 | 0.06 | 0.35 | 0.08 | 0.13 | 0.19 | 0.08 | 0.15 | 0.32 | 0.58 |

Figures in bold miss their aims. The span is the holder's time and each round's longest piece, on one thread and with no cost for opening a wiring elsewhere.
Steps moved by 0.065% near the fastest and by 0.22% elsewhere, and resilience by 0.001, as root mean squares. The two scores share their first draws, so that is the effect of the change and not a score's whole error.

The long pieces are scattered jobs. On teams 09 and 10, two thirds of one is spraying a wide all-to-all, which a worker with idle cores divides among threads. On team 06 it is the usual replay.
Teams 03 and 06 stay dear because their wirings are noisy, and we kept their errors.

## Checks

Checks took over half of a final score. Of those on the first 40 wirings, all but a handful moved their job by under 0.25%. The largest moved one of team 03's drained jobs by 2.1%. These are its options, and two other large cases, as the correction in % and the seconds:

| Replay | Team 03, drained | Team 10, packed | Team 08, drained |
| --- | --- | --- | --- |
| The old check | 2.13, 10 | 0.85, 1 | 0.87, 2 |
| Pools from 90% load | 1.11, 0.09 | 0.83, 0.09 | 0.79, 0.09 |
| From 80% | 1.42, 0.34 | 1.08, 0.63 | 0.72, 0.26 |
| **Failed:** from 90%, with each pass's layers merged into one | 0.45, 0.04 | 0.37, 0.07 | 0.02, 0.07 |
| **Failed:** from 90%, with rings of at most 8 steps | 1.87, 0.05 | 1.46, 0.05 | 0.68, 0.03 |
| **Failed:** from 60%, with loads rounded to quarters before pooling | Over 3 s | Over 3 s | 0.90, 1.2 |

So most of a correction comes from the next few hundred spots, and the old ladder of fixed loads jumped from 1,300 classes to 30,000. Its measure of work, which counts every step of a ring, had also ruled out replays of a tenth of a second.

A check now takes as many of the hottest pools as its reads allow. The usual replay has just measured the reads of its own spots, and reads grow with a power of 1.2 to 1.9 of the spots. A first check has about 0.3 s.
If it moves the score by more than its aim, three more have 0.7 s each. A check's doubt is the load from which it starts, so a shallow one claims little.

One case cannot be made small: a replay that followed no flows. On a scattered job of 1,024 GPUs it is 4.2% too fast, and the cheapest replay that follows flows takes 1.3 s. That check may take about 4 s, and is made only if a fifth of the replay's correction, times the job's weight, is over 0.1%.

Some checks that used to fit no longer do. On two oversubscribed fat trees of 512 GPUs, a scattered job of experts now keeps its coarse replay's error of 0.4 and 0.6%. On the one that we measured, the check had moved it by under 0.01%.

What failed on the way:

- **Giving up a check that is ahead of its course.** A step's first rings have half of its reads and 2% of its tasks, so affordable checks were given up. Only the check that nothing foretells is now given up early.
- **Reads in proportion to the spots.** On a dense job they grew with the square, and the check was given up just before its end.
- **Rounded pools** hardly lower the classes, since a class is a combination of pools.
- **Fewer micro-batches** save a tenth to a third. The rings' steps cost most, and they are the same.

We did not build a replay in windows of time, in which each piece follows flows closely during one window. It would divide a deep check, but each piece would sort the flows again.

## Draws and failures

| Change | Gain | Cost |
| --- | --- | --- |
| 4 s of draws for an error of 0.1%, and 12 s only to come within 0.12% | Up to 9 s on a noisy wiring | A flat 6 s raised one test wiring's error from draws from 0.10 to 0.15%, so that was not kept |
| 32 draws whatever their spread only for a job on few servers, or one that a draw could strand | 1 to 3 s on quiet wirings | None seen |
| First draws go with the root of a workload's weight | About half of them on teams 09 and 10 | None seen |
| At least 7 suspects, and as many more as 2.5 s allow, with the grounds for suspicion taking turns | About 57 runs to 20 on team 10 | In the old order the first four missed the worst by up to 4% |
| A failure aims at 0.25%, within 2 s | Up to half of its runs | Resilience moves by about 0.001 |

These were not timed apart.

## The same work, faster

| Change | Where | Before, after | Scores |
| --- | --- | --- | --- |
| Each case of ports is paired once, and a kind's loads and bundles are summed in kernels | Team 04, a fine score | 1.1, 0.5 s | Same bits |
| The same | Team 09, 8 ports that forward, routing a scattered job's blocks | 3,260, 150 ms | Same bits |
| Flows that stay on their leaf are listed once, and a wide all-to-all's sample is counted in legs | Team 09, sorting one job's flows | 450 ms, and an eighth of the legs | Luck |
| A failed leaf that is on no shortest path keeps the healthy paths | Team 10, each failure | 110 ms, and no search for paths | Same loads |

## The roofline of hashing, and why it was missed

Hashing is a fifth of a fine score, at 9 to 30 ns a hop against 2.2 in a bare loop. A hop is a chain of eight dependent look-ups, and on team 10 the table of ways has 13 MB, so they miss the cache.

| Sixteen flows at once, by gather instructions (`experiments/gathered_hashing`) | ns a hop: teams 01, 03, 10 |
| --- | --- |
| Before | 14, 12, 15 |
| The whole chain in one loop | 15, 13, 19 |
| A loop for each link of the chain | 10, 9, 14 |

Leaving the weights out of a hashed wiring's spraying gained nothing either: 3.4 s against 3.3.

For the gathers, a gain of a quarter of a fifth did not pay for 120 lines of intrinsics, on processors where gathers may be slower still.

## What was not built

**Drawing a wide all-to-all's loads from its moments.** Most of its gain was in scattered jobs, which [are now seldom run](carried-terms.md). Routing and hashing all-to-alls is about a quarter of what is left of team 10's fine score, and it would tie this stage to the screen's tables.
It is still the way to shorten the longest pieces, which are those scattered jobs.

The profile of a fine score is flat. Over the ten teams, hashing has 20%, pacing 13%, sorting flows 12%, replays 11%, routing to leaves 9%, screening again 8%, and paths 8%.
