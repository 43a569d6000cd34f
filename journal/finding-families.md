# Islands, aligned leaves and a bolder surrogate

Triples are percentages: the reference front matched, its part near the fastest matched, and the worst overpay there. "Any" means that no member is as good at any price.
**Each row is one seed,** and seeds differ by several points at 40,000 evaluations. Scores are those of `359caa62`.
Runs had 2,000 tasks in flight and a shared cache of scores, except "Before", which is a lone `run`.
A run's reference pools all the other runs with the kept front. It grew with each run, so compare only within a table.

## What the seeds missed, and why

Each miss of team 03 was printed beside the run's nearest member, with the tries of its structure and the surrogate's guess.

| Missed | Cause | Change |
| --- | --- | --- |
| Top-of-rack leaves of 64 GPUs, in pairs or under linked pods. They lead by up to 6 tolerances. | 64 is the job's expert group, and leaves ports free. The list had only full switches. The surrogate was 6 to 36 tolerances too gloomy on resilience, with spreads of 1 to 3. | `fabric/space/aligned.py` lists leaves that divide the cluster. No surrogate judges those. |
| Joined twins on 400G ports | They had 5 tries, and those on 200G had 960. No move changed both networks of a joined pair. | Moves for all ports, and for all leaves' sizes |
| Families whose first members are 2 to 4 tolerances behind | Half of the neighbours landed within 0.1 tolerance of the front, and only made it denser. | Islands tune each structure's best. Nearness counts for half as much. |
| Dear wirings | The dearest tenth of the misses took over 135 ms to screen, and of the rest 36 ms. | The least allowance is 1/8 s, not 1/32. The fear of work is 0.5, not 1.3. |
| Leaves in pairs under pods. On team 10, small leaves that a bare one joins. | Three genes must change together. | A move for each |

Wrong guess: that the surrogate misprices copper. On the largest missed families its cost was within 3 tolerances.

## Screen fronts of team 03

| Variant | After 20,000 | After 39,000 | After 59,000 | At the end |
| --- | --- | --- | --- | --- |
| Before | 82 / 63 | 84 / 68 | 88 / 76 | 97.1 / 92.4 / any |
| [The first islands](islands.md), undivided | 83 / 80 | 92 / 90 | | |
| With 30 tries at a candidate, and four times the training | 86 / 78 | 91 / 87 | | |
| With 60% for islands, and dear wirings allowed | 84 / 80 | 94 / 94 | 97 / 97 | |
| Each structure's best, in place of a local search for each island | 85 / 74 | 91 / 85 | | |
| That with dear wirings, and twice the wear of cells | 79 / 61 | 92 / 85 | | |
| That with dear wirings, more optimism and less nearness | 79 / 72 | 94 / 90 | | |
| That with dear wirings, and aligned leaves | 81 / 61 | 93 / 85 | | |
| **Chosen:** about the last two together, with twice the training | 85 / 75 | 93 / 88 | 98 / 97 | 98.8 / 99.5 / 12 (90,000) |

Islands are the only gain that exceeds the seeds' spread by itself. Aligned leaves removed the largest slow families from the misses, which all four earlier runs that were examined had lacked.
Keeping each structure's best was **not shown to beat** the first islands. It was kept since the whole runs were made with it.

Against the last, largest reference, the whole runs have 96.3 / 90.1 / any before and 98.5 / 99.0 / 12 after.
Against each other, their **fine** fronts have 92.9 / 94.3 / 12 with 4,096 re-checks, and 97.8 / 97.9 / 3 with 5,256. The first was stopped with 800 re-checks left, and the second had the far share of 0.5, below.

Most misses of the screen near the fastest do not matter: of 60 that the old search lacked, its fine front matched 59 by their fine scores.

**Copies are slower to learn.** With 16 copies and the last moves, two seeds had 94 / 92 after 50,000, and 97 / 95 after 59,000. The second had 99.1 / 97.9 / any when it was stopped at 89,000.
Counting other copies' tries gave 91 / 90 after 50,000, so that was removed.

Team 10 had 65 / 23 after 13,000 before. It had 84 / 86 after 15,000, against a reference that included its own, and 92 / 91 / 10 after 40,000. The move for bare leaves came from those misses, and has not been run there.

On the three [held-out campaigns](whole-budgets.md), seeds' screen fronts match each other fully. The old search was not run there, so **the gain is shown only on campaigns that were tuned on.**

## The re-checks

On small campaigns whose screen fronts met the aims, the fine fronts still missed them at the slow end. The waves used up the whole tolerance there, so any slightly better wiring of another seed was a miss.
These are replays of three seeds of 50,000, against the other seeds and two runs of 100,000. Cells are the share matched, and the re-checks.

| Far share, and the worth of a re-check | `384-pipelines` | `2048-two-cards` |
| --- | --- | --- |
| Before: 1 and 0.00025, in the runs themselves | 94.5 to 95.4, 2,500 to 2,900 | 96.2 to 97.5, 2,400 to 2,600 |
| **Chosen:** 0.85 and 0.00005 | 96.7 to 98.0, 3,200 to 4,200 | 97.4 to 98.4, 2,600 to 3,300 |
| The same, ending after eight still waves | 97.1 to 98.2, 3,900 to 4,900 | 97.4 to 98.4, 3,200 to 3,700 |
| 0.5 and 0.00005 | 96.9 to 97.7, 3,600 to 4,400 | 98.1 to 98.7, 3,100 to 3,800 |

A share of 0.5 breaks the limits on re-checks in `tests/search/test_recheck.py`, for about 0.4 of a point. By itself it gained about a point, but one replay ended early at 94.5. A cheaper wave gained nothing.
Of 12 remaining misses, seven were gone by final scores, and three were at the edge of the tolerance.

**Breeding from the fine front failed.** 7,000 further neighbours of its members, and 1,000 more re-checks, gained 0 to 0.3 of a point in four replays. The missed wirings had screened on the front or beyond it, so the screen had not underrated them.
[Breeding on corrected screens](corrected-screens.md) failed too.

## What it costs

| Core-seconds at 100,000 | Before | After |
| --- | --- | --- |
| Team 02, scoring | [About 1,070](re-checking-to-the-end.md#what-it-costs), on another day | 2,870 to 3,130, on an overloaded machine |
| Team 03, screens | [About 3,100](preselection.md#what-it-costs), on another day | 2,450 |
| Team 03, proposing | Not measured | 330, or about 480 in 16 copies |

The main job was not timed again.

## Left to try

- Several surrogates, whose disagreement would show where one is sure and wrong.
- Telling each copy a sample of the others' bounds.
- Every length of a chord. Those of team 03 resonate with the job, and are most of its overpay on the screen.
- Aligned leaves beyond 1.25 times a Clos's switches. One missed family has 1.6 times as many, so only moves lead to it.
- Lowering the allowance again once the front stands still, which would give team 02 most of its time back.
