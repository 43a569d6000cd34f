# Judging fronts by fresh scores

## The problem

A front was judged by the fine scores that its own run had saved. Those favour its lucky draws, since the front is the best of thousands of noisy scores. Scored again, team 03's fine front matched only 97.9% of itself, which is under the aim of 99%.
The kept wirings in `benchmarks/fronts` were covers of old screen fronts. Team 03's seeds matched 99.0 to 99.8% of them, but only 94 to 96% of seven pooled runs.

## What was built

`validation/judging.py` scores a front and its reference again, by the fine stage under later draws, which also move the hash seeds. Fresh final scores then try a sample of the misses, and the worst overpays. It reports the raw figures, the confirmed ones, and what the front's fresh scores match of its saved ones.
`validation.fronts`, `benchmarks.search.judge` and `whole_job --judge` all use it. With `--keep`, the kept wirings become covers of both the screen's front and a fresh fine one.

The earlier phases of a growing cluster used to keep their usual draws in a "fresh" final score. They now move too.

| Runs of 0.7.0 | By the run's own scores | By fresh scores | Against itself |
| --- | --- | --- | --- |
| `512-experts`, 15,000 | 99.8 / 100 / 0.1 | 99.8 / 100 / 0.1 | 100 / 100 / 0 |
| `768-three-jobs`, 15,000 | 99.5 / 99.5 / 1.8 | 99.6 / 99.5 / 1.8 | 98.2 / 98.3 / 7.8 |
| `4k-experts`, 20,000 | 99.8 / 100 / 0.3 | 99.3 / 98.7 / 19.7 | 93.3 / 96.8 / 2.4 |

Triples are percentages: matched / matched near the fastest / worst overpay there. The reference is a wider re-check of the same log.

## Options

| Option | Why not |
| --- | --- |
| Fresh final scores for whole fronts | A front of 1,000 takes 20,000 to 80,000 core-seconds at 16,384 GPUs, against 300 to 3,000 by the fine stage. |
| Only trying the misses again, as before | It removes the reference's luck, but not the front's own, which hides misses: see the last row. |

## On many machines

Judging the main job's ten fronts takes about 50,000 fine scores and screens, which is as much work as the job itself. Machines that are paid by the minute wait through every round of fetching and sending.
So the judge runs against a pool that only notes what it is asked, and writes that list. `benchmarks.search.shares` scores a stretch of it, cut by likely work, so that a machine sets up one or two campaigns and not ten.
Every wiring that may join the reference gets its usual and its fresh fine score at once. That doubles their work and saves a round. All final scores are then asked for together, so there are two rounds.

The wider re-check is of the screen's front alone, since whole logs are too large to fetch. A run's own fine front is no longer part of its reference.

## Not done

`benchmarks/fronts` has been refreshed from one or two whole runs of each team and the earlier best, but by saved scores and not by fresh ones.
