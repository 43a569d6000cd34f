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

## The main job

Two whole jobs of `1458d568` were judged against each other and the best wirings of three or more earlier searches, with 75,000 further scores. Seed 404 lost its leader and 30% of its workers.

| Team and seed | Screen | Fresh fine | Confirmed | Against itself | Misses that stay | The verdict's range |
| --- | --- | --- | --- | --- | --- | --- |
| 01, 403 | 98.6 / 100.0 / 0.0 | 97.9 / 100.0 / 0.0 | 99.2 / 100.0 / 0.0 | 96.2 / 99.7 / 3.9 | 4 of 10 | 0.1 to 4.5 |
| 01, 404 | 99.0 / 100.0 / 0.0 | 97.1 / 100.0 / 0.7 | 97.7 / 100.0 / 0.7 | 95.2 / 99.6 / 1.2 | 8 of 10 | 0.2 to 4.2 |
| 02, 403 | 100.0 / 100.0 / 0.6 | 100.0 / 100.0 / 0.4 | 100.0 / 100.0 / 0.4 | 100.0 / 100.0 / 0.0 | 0 of 0 | 0.0 to 0.5 |
| 02, 404 | 100.0 / 100.0 / 0.7 | 100.0 / 100.0 / 0.8 | 100.0 / 100.0 / 0.8 | 100.0 / 100.0 / 0.0 | 0 of 0 | 0.0 to 0.5 |
| 03, 403 | 100.0 / 99.9 / 1.6 | 97.3 / 98.7 / 2.2 | 98.0 / 99.2 / 4.2 | 98.5 / 99.5 / 2.0 | 13 of 18 | 0.1 to 2.2 |
| 03, 404 | 99.9 / 100.0 / 1.2 | 96.9 / 98.0 / 1.9 | 98.2 / 99.4 / 1.6 | 97.9 / 98.7 / 2.9 | 10 of 20 | 0.1 to 2.0 |
| 04, 403 | 100.0 / 100.0 / 0.0 | 98.5 / 97.3 / 5.9 | 99.8 / 100.0 / 0.2 | 100.0 / 100.0 / 0.7 | 2 of 14 | 0.0 to 1.4 |
| 04, 404 | 99.9 / 100.0 / 0.0 | 99.1 / 100.0 / 0.2 | 99.2 / 100.0 / 0.2 | 100.0 / 100.0 / 0.7 | 8 of 9 | 0.0 to 4.7 |
| 05, 403 | 100.0 / 100.0 / 0.0 | 99.5 / 100.0 / 0.2 | 99.6 / 100.0 / 0.2 | 99.8 / 100.0 / 0.8 | 4 of 5 | 0.0 to 2.2 |
| 05, 404 | 100.0 / 100.0 / 0.0 | 99.3 / 100.0 / 0.0 | 99.8 / 100.0 / 0.0 | 99.0 / 100.0 / 1.0 | 2 of 7 | 0.0 to 2.7 |
| 06, 403 | 99.9 / 100.0 / 0.0 | 98.1 / 99.8 / 1.0 | 98.5 / 100.0 / 0.7 | 99.0 / 99.9 / 1.6 | 8 of 11 | 0.0 to 4.1 |
| 06, 404 | 99.7 / 100.0 / 0.0 | 96.6 / 99.7 / 3.1 | 98.1 / 100.0 / 1.0 | 99.0 / 99.9 / 1.5 | 6 of 12 | 0.0 to 2.9 |
| 07, 403 | 99.8 / 99.8 / 1.8 | 99.0 / 99.4 / 1.6 | 99.0 / 99.4 / 10.1 | 99.9 / 100.0 / 0.5 | 11 of 11 | 0.0 to 1.0 |
| 07, 404 | 100.0 / 100.0 / 0.9 | 99.5 / 99.6 / 1.1 | 99.5 / 99.6 / 8.1 | 99.7 / 100.0 / 0.0 | 5 of 5 | 0.0 to 1.5 |
| 08, 403 | 100.0 / 100.0 / 0.0 | 98.8 / 100.0 / 0.9 | 99.7 / 100.0 / 0.9 | 98.5 / 100.0 / 0.9 | 2 of 8 | 0.1 to 1.5 |
| 08, 404 | 99.8 / 100.0 / 0.0 | 97.9 / 99.5 / inf | 99.0 / 100.0 / 0.7 | 96.2 / 99.5 / 2.2 | 5 of 11 | 0.2 to 2.8 |
| 09, 403 | 99.0 / 100.0 / 0.6 | 96.0 / 100.0 / 0.7 | 96.4 / 100.0 / 0.7 | 97.4 / 100.0 / 0.0 | 9 of 10 | 0.1 to 11.4 |
| 09, 404 | 98.8 / 100.0 / 0.8 | 95.3 / 99.7 / 1.1 | 96.7 / 99.7 / 1.1 | 97.0 / 100.0 / 0.0 | 8 of 11 | 0.1 to 22.5 |
| 10, 403 | 98.0 / 94.2 / 4.6 | 93.4 / 87.8 / 22.6 | 95.3 / 93.9 / 25.0 | 96.8 / 99.1 / 13.4 | 13 of 20 | 0.1 to 16.2 |
| 10, 404 | 98.6 / 98.6 / 4.8 | 94.3 / 89.2 / 9.4 | 97.5 / 94.6 / 25.0 | 95.5 / 98.7 / 12.7 | 9 of 20 | 0.1 to 24.3 |

**The confirmed overpays here are too high where they pass the fine ones.** A miss was tried against its three nearest rivals and the cheapest that is clearly as good, but not against the cheapest that is as good within the tolerances, which is what sets an overpay. That is mended, and they were not tried again.

We had expected the screen's figures to carry over, and the race to be the risk. For seed 403, this is what had become of each wiring that fresh fine scores call a miss:

| Team | Never proposed, and the screen's front matches it or was not compared | Never proposed, and missed by screens too | Saved, but not re-checked | Re-checked, and beaten by luck |
| --- | --- | --- | --- | --- |
| 01 | 10 | 2 | 0 | 1 |
| 03 | 35 | 0 | 3 | 0 |
| 04 | 14 | 0 | 1 | 0 |
| 06 | 15 | 0 | 3 | 2 |
| 09 | 53 | 38 | 3 | 1 |
| 10 | 60 | 44 | 5 | 1 |

So the race loses under 0.5%. On team 03, a typical miss leads the screen's front by half a tolerance and the fine front by 1.3. Its own screen is right, and its rivals' are too kind.
**A search has to converge to half the tolerances by screens to meet the aims by fine scores,** or has to learn from its fine scores. It does neither.
A closer look [found another cause](sweeping-the-front.md): most misses were small families near the front, which the search did not try.

## Left to try

- Give the proposer the race's estimates in place of screens, from 60% of the budget, when the first fine scores come.
- On team 10, near the fastest: twin networks whose leaves differ by one to four GPUs, which one seed missed, and folded leaves, which the screen takes for up to 1.2% too slow.
