# The price of work

## The problem

Heavy campaigns spend most on dear wirings: the dearest tenth took a quarter to a third of the time, and made a tenth of the lasting finds.
The surrogate learned work only from bounds and put-off wirings, as the screen counts it. It never saw building, pricing, exact screens or refusals.
In one job on 1,000 cores a solver in the pricing took 93,000 core-seconds, of which the search knew nothing.

## What it learns from

| Option | Verdict |
| --- | --- |
| Count the work of every step | Each new step needs a count, and the fault above was a step without one. |
| **The processor time in the worker's report** | It holds every step, and refusals too. No score depends on the surrogate, and the order of results already depends on time. |

The log has no times, so a successor learns them anew. Slow machines and cold caches add noise. We did not measure this change by itself: all the runs below have it.

## How much to fear it

A candidate's promise, in log odds, loses `work_fear` times the log of its work and the usual work together. That weight was 0.5, and 0.3 on the islands.

Each run was told the first 10,000 results of a real search, and went on undivided with 500 in flight, on one busy core. The script is `experiments/divided_searches/price.py`. The reference pools the real search's 100,000 with these runs.
**Each cell is one seed, and none is a whole budget.** Team 10's rows change places from one column to the next, so allow about 4 points there.

| Team, and further wirings | Weight | Matched, % | Near the fastest | Evaluator, ms a wiring | The same in the second half |
| --- | --- | --- | --- | --- | --- |
| 03, 10,000 | As before | 98.0 | 99.3 | 27.7 | 32.9 |
| | 1.5 | 97.2 | 98.4 | 23.9 | 24.1 |
| | 3 | 95.3 | 97.1 | 22.8 | 23.8 |
| 03, 14,000 | As before | 98.3 | 99.6 | 32.0 | 39.7 |
| | 1.5 | 98.7 | 99.7 | 26.7 | 30.0 |
| 09, 3,000 | As before | 81.1 | 90.2 | 97 | 86 |
| | 1.5 | 78.8 | 87.8 | 94 | 85 |
| 09, 9,000 | As before | 92.7 | 96.1 | 97 | 89 |
| | 1.5 | 92.2 | 98.9 | 82 | 75 |
| 10, 6,500 | As before | 82.0 | 80.6 | 128 | 132 |
| | 1.5 | 86.6 | 85.9 | 112 | 118 |
| | 3 | 82.1 | 82.3 | 90 | 86 |
| 10, 8,000 | As before | 89.0 | 91.4 | 130 | 137 |
| | 1.5 | 88.5 | 87.7 | 112 | 112 |
| | 3 | 84.7 | 88.4 | 89 | 87 |

**The weight is now 1.5.** It saves 14 to 17%, and is ahead about as often as behind. A weight of 3 saves 32% on team 10, but was 3 or 4 points behind on both teams at the end, so it is not kept.
It may yet end level after 100,000, which only whole runs can show. The savings begin after some thousands of wirings, once the times are learned.

We had expected a dear campaign to be made of a few very dear wirings. But even the weight of 3 leaves team 10 at 89 ms, so its good wirings are dear themselves.

## Half as many candidates

Proposing is paid for each candidate. With 4 and 5 tries in place of 9 and 10, it took 2.7 ms a wiring for 4.5.

| Team 03, matched overall and near the fastest | 5,000 | 10,000 | 14,000 | 25,000 |
| --- | --- | --- | --- | --- |
| As before | 91.1, 96.9 | 98.0, 99.3 | 98.3, 99.6 | 99.8, 99.9 |
| Half | 92.3, 96.6 | 97.2, 98.2 | 98.6, 99.7 | |
| Half, and a weight of 1.5 | 89.7, 95.7 | 96.8, 97.5 | 97.6, 98.3 | 99.6, 99.9 |

That would save about 1,700 core-seconds of ten campaigns, and halve the copies that a search needs. It is not kept yet. [Four tries lost heavily](preselection.md) in copies before they shared a surrogate, and teams 09 and 10, which still find families late, were not tried.
