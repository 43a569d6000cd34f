# Bounds after outages, and what still costs a screen its time

## The problem

Screens and bounds were to take a third less than in 0.8.0, and half on wide expert groups. But the fixes since had made them dearer: a run at full size spent 53,900 core-seconds on searching, against 40,000.

**The aim is missed.** They now take about a quarter less than after those fixes, which is about what 0.8.0 took, and probably a tenth more.

Times are ms a wiring, **summed over the ten teams**, so 1 ms is 100 core-seconds of the job on this machine. The wirings are that run's, each against the front of its time. Versions shared one core at the same moment, on an EPYC with two busy processes a core.

## Each gain by itself

Each cell is a ratio to the version before, on three samples of about 100 wirings a team. Other changes of the same hour lie between some of the versions.

| Change | Time | Scores |
| --- | --- | --- |
| An outage's fabric is made from the compact wiring, and not from a graph of single GPUs | 0.93, 0.93, 0.94 | The same bits |
| [The worst guess is screened as an outage, and can end a bound](bugs/bounds-could-not-reach-confirmed-rivals.md) | 0.84, 0.87, 0.84 | A few screens are harsher |
| Echoes, streaks, a second idle workspace, and a mix's paces at once | 0.99, 0.99, 1.00 | The same bits |
| Failures that traffic crosses, and shared rounds | 0.96, 1.01, 1.02 | The same bits on these samples |
| **All, on the last three samples** | **0.74, 0.72, 0.76** | |

| All, by team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 | Wide stages |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The best sample | 0.38 | 0.61 | 0.91 | 0.31 | 0.96 | 0.69 | 0.94 | 0.88 | 0.65 | 0.79 | 0.73 |
| The worst | 0.58 | 0.73 | 1.16 | 0.64 | 1.00 | 0.82 | 1.18 | 0.95 | 0.71 | 1.01 | 1.02 |

The wide campaign's samples have only 36 wirings each, from the first 8,000 of a local search. A few wirings decide each heavy team's figure.

On 0.8.0's own samples the finished code takes 182 ms, as 0.8.0 does. That flatters it, since those fronts have no confirmed failures, so few bounds need an outage there.

The third row gains 6 to 8% on the wide campaign. Its parts were not timed apart, but in a profile the workspace saved 1% of the ten teams' time and the streaks under 1%.
On a mix of four tenants at 16,384 GPUs, an exact screen went from 127 to 99 ms: each outage had routed nearly 100 loads one by one. That is still twice 0.8.0's, for five outages and a second search of failures. With four layouts, an exact screen took 26 ms in 0.8.0, 43 after the fixes and 32 now.

## Ending a bound by an outage

| Option | Verdict |
| --- | --- |
| Let rivals keep their table's resilience for pruning | A bound would no longer be dominated. |
| Add the guess's gap to every failure of the table | Every later bound would then work as in 0.8.0. But the step would be no outage's, which undoes the fix. |
| Run the fluid step at the table's paces | It lacks the meetings and the luck, so it would fall short of a tied rival about half the time. Not built. |
| **Count the worst guess's own outage in every screen** | It is the outage's code, and a true failure, so a score can only get nearer the truth. |

The outage comes before the drained jobs. It then ends 62% of the bounds that are within a fifth of their lost resilience of a rival, and few of the 8% that are farther.

A second run at full size had 97.7% of team 01's reference and 95.1% of team 09's, so we suspected the earlier bounds. We screened 900 and 300 of the best known wirings. The first run matched 98.7 and 97.0% of them, and the second 98.0 and 96.7%, with mostly the same misses.
Those are single seeds, between which the search changed too, so a small harm is not excluded.

## Failures that traffic crosses

The whole profile is flat, but that of the dearest wirings is not. A third of team 10's wirings forward, and their searches for the worst switch were 27% of its time.
There a dead leaf moves a few leaves away from all others, and every class of servers had counted as changed.

| Change | What it replaced, as a share of those searches on teams 10 and 07 |
| --- | --- |
| Detours are found for 64 types at once, by their excess over the healthy distance. Types with the same detours share them. | 16 and 40% |
| Of each two leaves that move apart, only the one that moves away from more is replanned | 15 and 10% |
| Growth factors are found for 32 types at once | 18 and 1% |
| Only classes that a change touches, or that forward, have their ports counted | 8 and 21% |
| All jobs' doubtful leaves go in the same rounds | It saves 3% of an exact screen. |

Together, such wirings' failures take 58% less on team 10, 49% on team 07 and 45% on team 09. Their counted work fell as much, so wirings that had been put off are now screened. **That spends most of the gain in a replay,** which neither replaces a dropped wiring nor returns to it. No whole search was run with and without.
The naive twin agrees on 150 new wirings to within 3e-11, and none of 1,466 further bounds was unsound.

## What lost

| Idea | Finding |
| --- | --- |
| Look geometries up by kinds of classes, whose leaves are as far from all others (`experiments/kinds_of_classes`) | The median wiring has 3 to 41 kinds, but the dear ones have as many as classes. 11.9 ms became 12.0. `experiments/geometry_by_standing` had already tried its like. |
| Forbid the compiler to unroll loops of unknown length | 0.4% |
| Remember fluid steps between wirings | No job had the same paces twice in a hundred wirings. |
| Leave every job's fluid loop out of a bound where the table suggests that it adds little | Most lack 0.1 to 5% of the wiring's step without it. |
| Streaks, which were kept | We expected to halve the sorting of groups, and gained a tenth. It waits for memory, and not for instructions. |

## What stands in the way

This was measured before the last two changes, of 255 ms.

| Leaves | Scattered | Packed | Outages | Guesses | Fluid loops | Upper switches | Set-up | Drained | The rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 46 | 44 | 37 | 28 | 23 | 21 | 18 | 11 | 11 | 16 |

- **Outages are a tenth that 0.8.0 did not pay.** A dead leaf spoils the wiring's symmetry, so an outage routes up to eight times the demands of the healthy screen. On the wide campaign one can take 0.6 s.
- **The proofs are already the cheapest.** 32% of wirings end at their healthy steps, 26% at the first guess, 7% at the second and 14% at its outage. A tenth are exact screens, and take over a third of the time.
- **Most of those nearly tie a rival.** Their failures are an eighth of the time. Saving them as bounds needs a weaker `bounds_beaten`.
- **No kernel has over 9% of the time,** and the hottest instructions of each are loads that miss the cache. Python and numpy have a fifth, in lines that each run once or twice a wiring.

So a third less needs looser bounds, which [harmed the search](cheaper-screens.md#loose-bounds), or a cheaper model of scattered jobs.
