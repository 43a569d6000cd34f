# Long runs in fine scores

## The problem

No piece of a score should take over a second. Two BCube builds of team 09 took 26 core-seconds each here, in runs of 2.3 s, and were the whole job's last results. A scattered run of another wiring took 4.5 s, and held up a round of the race.

Nearly all of such a run was spraying what stand-in flows leave of a wide all-to-all. The eight lanes of a vector held twin leaves. Where GPUs forward, each leaf has other GPUs, so none has a twin, and seven lanes were idle.

## The roofline

BCube's 16 all-to-alls each reach 136 leaves, over up to 20,000 links a leaf. Those 40 million steps took over 2 s. The transfers share nearly all their targets, so eight lanes could spare seven eighths of it.

## What changed

The lanes now hold up to eight transfers that go to one leaf, across batches, and add up their loads in a vector for each link. That takes 64 bytes a link, so it is done only below half a million links, and only if it spares half of the passes. Loads agree with the old ones to rounding.

| Seconds, before and after | Spraying | The whole run |
| --- | --- | --- |
| BCube, experts of 256, packed | 2.22, 0.28 | 2.49, 0.55 |
| BCube, experts of 512, packed | 1.12, 0.13 | 1.25, 0.26 |
| Four NICs a GPU, experts of 256, scattered | 1.50, 0.21 | 2.19, 0.83 |
| Seven NICs a GPU, the same job | 3.08, 0.36 | 4.49, **1.71** |

Spraying had been 15% of team 09's fine scores, and is now counted as work.

A fine score's first round also promised three times its real work on teams 09 and 10, so it was divided, and each core that helped opened the wiring again. It now promises its usual work, and later rounds go by the packed runs' counts. We did not time that apart.

A whole BCube score on 16 processes, by `benchmarks.pieces`, had a longest piece of 2.4 to 2.8 s in three runs, and now has 0.9 to 1.2 s. Its critical path went from 14.6 to 11.5 s, and its work from 39 to 37 core-seconds, as medians on a noisy machine. Most of what is left is the screen, which also changed in between.

## What was not built

**Giving a fine score its saved screen.** Making the screen again is 5 to 20% of a fine score, and 40% on team 04. Most of that is the search for the worst failure, which takes 11 s on a BCube.
A result does not name its worst switch, so it would need a new field, in rows, tasks and jobs. A fine score would then trust another worker's figures, and a build's two scores could no longer run at once.
That search is already divided, in five rounds.

## What is left

- That scattered run still takes 1.7 s, half of it in hashing stand-ins, and a final's scattered checks take about as long. On one of team 10's wirings, with 12,544 switches, runs took up to 4.5 s on a machine with twice as many processes as cores. Dividing a run would need its loads to travel.
- Fine scores have no hot spot left. Over six teams, routing has 17 to 32%, hashing up to 19%, pacing up to 21% and replays 8 to 32%. So the budget of 16,000 core-seconds needs fewer scores, or noisier ones.
