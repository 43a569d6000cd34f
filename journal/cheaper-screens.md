# Cheaper bounds and screens

## The problem

The ten searches may take 28,000 core-seconds, so a wiring may take 28 ms, of which about 16 are left for its bound or screen. We replayed 400 saved wirings of each team's whole search under 0.8.0's model,
each against the front of its time. Times are ms a saved wiring, **summed over the ten teams**, so 1 ms is 100 core-seconds of the job. Old and new shared one core at the same moment, on a Xeon so busy that all
times were about a quarter longer than in quieter minutes. Each cell is one run.

| | Set-up | Packed | Scattered | Fluid loops | Guesses | Drained | Other failures | The rest | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 17 | 51 | 94 | 43 | 29 | 13 | 138 | 15 | 399 |
| After | 17 | 49 | 84 | 28 | 27 | 11 | 59 | 15 | 289 |

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 13.0 | 12.1 | 27.0 | 28.9 | 37.7 | 37.5 | 27.2 | 49.3 | 70.9 | 95.8 |
| After | 12.0 | 10.4 | 21.5 | 17.8 | 20.9 | 21.4 | 17.9 | 33.7 | 51.8 | 81.8 |

"After" had [loose bounds](#loose-bounds) and a slack of a quarter. The first were then taken out, and the second was narrowed. The finished code was timed likewise, on a still busier machine. It takes **23% less, where the aim of 160 ms needed about 60% less.**
About 4 of the 113 ms that it gains are from the cheaper checks and results of other changes.

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 16.7 | 15.5 | 31.3 | 34.0 | 47.8 | 45.0 | 33.0 | 57.3 | 86.8 | 119.0 | 486 |
| Finished | 14.9 | 13.4 | 25.7 | 21.8 | 26.2 | 25.8 | 22.5 | 44.0 | 70.4 | 108.5 | 373 |

Outside these figures, an evaluator's first 30 wirings of a campaign take 0.12 to 0.57 s more than they do again, and 2.6 s for all ten teams.

On 80 wirings each of teams 01, 03, 04 and 10, the exact screens kept their bits through the rewriting of the kernels. Afterwards, none of 2,065 bounds of the ten teams was unsound, and each exact screen among them equalled a user's.

## What proves a wiring beaten

The plan was a cascade of ever dearer bounds. So we first asked how much evidence the front of its time needs to dominate a wiring. Cells are percentages of 150 saved wirings, and each row adds to the one before.

| Evidence | 02 | 03 | 04 | 05 | 06 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Packed steps | 23 | 7 | 23 | 5 | 9 | 26 | 13 | 25 |
| Three leaves' failures | 44 | 13 | 53 | 5 | 14 | 33 | 18 | 32 |
| A sixteenth of the heaviest scattered loads | 55 | 30 | 63 | 14 | 21 | 37 | 37 | 55 |
| All of them, at the kindest times | 60 | 33 | 69 | 19 | 24 | 43 | 49 | 61 |
| Exact scattered steps | 79 | 73 | 77 | 75 | 75 | 79 | 75 | 71 |
| Drained steps | 86 | 76 | 84 | 78 | 80 | 82 | 82 | 76 |

A search proposes what lies just behind its front, and that front has 2,500 to 6,400 members. So most wirings need nearly exact healthy steps. We had guessed otherwise.

## Each gain by itself

Each of 250 wirings ran under every variant in random order, after one run to fill the caches. Cells are ms a saved wiring, with those that were put off.

| Without | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing | 10.4 | 11.0 | 16.7 | 13.4 | 17.8 | 18.0 | 13.8 | 30.1 | 43.0 | 77.4 |
| Putting near ties off | 10.5 | 11.2 | 18.6 | 14.8 | 25.0 | 37.7 | 19.6 | 36.3 | 46.4 | 85.9 |
| Guesses by stages | 11.0 | 11.4 | 18.6 | 15.7 | 18.7 | 18.0 | 14.5 | 33.5 | 45.4 | 81.5 |
| Sketches | | | | | | | | | 48.7 | |
| Loose bounds | | | 17.1 | | | | | 31.8 | 45.5 | 81.5 |

Three small changes were not timed apart: vectors that lie within lines of the cache, a memo of geometries that has room for all pairs of up to 512 classes, and a memo of logarithms.

### Near ties

A few exact screens take most of the failures' time. They are mostly meshes of leaves, in which hundreds of unlike failures each change thousands of links, and the worst is hardly worse than the first guess.
Of a search's exact screens, 40 to 68% are within a tenth of the tolerances of an earlier one, and 57 to 82% within a quarter.

The obvious use of that is to save such a wiring as a bound. But `bounds_beaten` wants every bound dominated or screened in the end. On seven teams' logs, with a slack of a quarter, 18 to 43% of the screens would be made at once.
Another 20 to 36% would be made at the end, or 29 to 61% if a bound's resilience is 0.001 too high. Each of those would be built and routed twice, on the campaign's critical path. It was not built.

Instead such a wiring is *put off*, which saves nothing to the log and so touches no promise. That happens only if its failures promise more than an eighth of its allowance, and more than it has taken so far, since it must be
replaced. About 2% of proposals are. The search forgets it once its own front nearly ties it.

| Share of another whole run's front that is matched, and of its members near the fastest | Without | With a slack of a quarter |
| --- | --- | --- |
| Team 06, one seed, the first 21,000 of 25,000 wirings | 99.8, 100 at 37.4 ms | 98.9, 100 at 28.9 ms |
| Teams 01, 03, 06 and 07, whole runs on a cluster, each against the other | 100, 99.9, 100, 100 | 99.2, 99.9, 100, 99.9 |

The second row counts all members. Its runs have other seeds, and the search changed in other ways between them. In the first row, the misses lay close together, and 99.8% were matched at 1.25 times the tolerances. So we made two changes,
which no long search has confirmed by themselves. The slack is 0.15, which is what the re-checks leave of the tolerances. And the surrogate learns a near tie as a bound, where it had learned it as hopeless.

### Guesses by stages

The second guess was the leaves of the middle and the last server. We listed the worst leaf of the wirings that were found beaten only late. It was mostly that of a stage's first GPU, and another for each job.
These are the wirings that each guess settles, among those of 400 that the first guess leaves and that end as bounds:

| Team | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Wirings | 33 | 30 | 109 | 60 | 39 | 38 | 27 | 36 | 118 | 105 |
| The middle and the last server | 10 | 13 | 73 | 17 | 11 | 4 | 13 | 3 | 90 | 77 |
| **Each job's second and last stage** | 23 | 21 | 100 | 51 | 29 | 8 | 22 | 23 | 96 | 78 |
| Three leaves of every stage | 31 | 23 | 108 | 59 | 32 | 19 | 26 | 35 | 110 | 93 |

The exact search now begins with the last row's. Its rounds take 3, 12 and 48 ms, where a wiring had been judged at 3, 21 and then 200 ms.
There was also a plain mistake: a wiring that only its drained steps put behind a rival had no guess at all.

### Sketches

One job of team 09 has 16,800 events, and its loop takes 5 ms for each placement. The loop is a chain of dependent steps, and its hottest instruction has 3% of its time. But that job's kindest step is within 0.06% of its fluid one
when packed, and 1.6% when scattered, at the median. So a loop of over 4,096 events waits until the failures are to be searched, if the table of times suggests that the wiring's step then lacks under 0.2%.

### One call for a job's loads

Python made an object and several calls for each load. Now the kernels keep a book of what is routed, and a job is routed by one call and timed by two. On team 01 that gained only 4%, where we had guessed 30%.
The interpreter's share fell from 29 to 25%. What is left is a hundred small functions that each run cold, once or twice a wiring. The largest has a tenth of it.

## What lost

### Loose bounds

If a rival wins by the margin without the scattered jobs, they need not be routed. That settles 13 to 16% of the heavy teams' wirings, with a step that is 5 to 16% too low at the median. It saved 2 to 6%.

| Matched, % | Tight | Loose |
| --- | --- | --- |
| `4k-experts`, three seeds of 15,000, against their pool, with no least work for it | 99.8, 99.8, 99.5 | 99.5, 99.6, 99.7 |
| Team 10, one seed, 8,300 wirings, against a whole run | 69.1 | 64.5 |
| Team 10, whole runs, each against the other | 99.0 | 96.1 |

The loose runs also put near ties off, and each row by itself could be chance. But no row speaks for it, and the gain is small. The code is in `experiments/loose_bounds`.

### The rest

| Idea | Finding |
| --- | --- |
| Route all scattered loads to an eighth of the leaves, and make the exact step at least what that gives | The bound is within 0.1 to 3.7% at the median, and the floor would raise the step by at most 0.05% on 99% of wirings. But the sample costs 25 to 35% of the whole. It nets 1.5 to 5.4 ms on four teams, and on the two heavy ones no more than leaving those jobs out. |
| Reuse a neighbour's healthy steps | Only 4 to 10% of wirings have the steps of an earlier one, or 16 to 33% on teams 02, 04 and 07. An evaluator that sees one wiring in a hundred has met 0 to 3%. |
| The packed step as a floor for the scattered one | It is unsound for some job on 1 to 20% of wirings. |
| Judge by the table of times, and run the loop only then | Only the kindest table is sure to be lower, and a scattered step is often 20 to 150% above that. |
| A bound on upper switches under `spray` | Not tried. They took 2.8 of team 04's 12.3 ms of failures before near ties were put off. |

## What stands in the way

Four fifths of the time is in kernels. Spreading has 12%, gathering 10% and the fluid loop 6%, and no other kernel has 4%. A convoy's inner loop is vector arithmetic and its loads and stores, with nothing in it to remove.
Without any Python the screen would take about 230 ms. So the rest must come from routing less:

1. **Fewer dear wirings.** The dearest 5% of bounds have 21 to 31% of the counted work, and the dearest fifth 49 to 73%.
2. **A weaker `bounds_beaten`,** under which a near tie ends a bound. Over half of the exact screens would go, and those take about a quarter of the time.
3. **A cheaper model of scattered jobs.** A stage alone and the meetings are a third of their routing. The expected load of a wide all-to-all would need far fewer pairs. Both change scores, so they need the fine stage's validation.
