# Adding parts whole, and pairing the front's members

## The problem

On campaigns with wide expert groups, fronts matched 78 to 95% of the best wirings known. A model that traced the misses found that most were never bred, and that seeds share their blind spots.
Three shapes made most of them: thick links between neighbouring leaves, thin cores across rails, and second networks. Each does harm or nothing at its smallest. One wiring takes 5.6 s without a link between its leaves, 8.3 s with one, and 4.8 s with ten.

## Method

All figures are by screens, without re-checks, under one frozen model. One proposer had up to 1,000 in flight. `experiments/pairings/` has the scripts.
A reference pools every run on this page, 0.7.0's search and a blind local search (`benchmarks/search/blind.py`), or for team 10 the wirings in `benchmarks/fronts` and a search of 1,000 cores.
References grew as runs were added, so compare figures only within a table. Cells are the percentages matched in all and near the fastest, and the worst overpay there.

The blind search started from the pooled fronts, and made 30,000 tries on each of `wide-groups` and `hashed-planes`.

## Which candidates find most

A search of `wide-groups` was stopped at 42,000 proposals. Each way below made 8,000 candidates from its front, the surrogate chose 800 with the error on their mothers, and those were screened. Each row is one sample.

| Candidates | Lead by half a tolerance | By a whole one | The largest lead |
| --- | --- | --- | --- |
| One move | 20 | 4 | 1.4 |
| The same, from 1,600 candidates | 5 | 0 | 1.0 |
| The same, from 32,000 | 28 | 8 | 2.2 |
| The same, with four times the training | 18 | 4 | 1.4 |
| **Two moves** | 7 | 2 | 1.7 |
| One move from a niche's member that is 0.5 to 2.5 tolerances behind | 3 | 0 | 0.9 |
| The islands' recipes | 4 | 3 | 2.6 |
| Blind changes | 17 | 6 | 1.6 |
| Mutation | 16 | 4 | 1.5 |
| Crossover with a near member | 19 | 5 | 2.6 |
| A transplant to a near member | 32 | 7 | 1.7 |
| A network of another member | 24 | 5 | 1.7 |
| One move on every network at once | 26 | 6 | 1.6 |

- **Pairs of moves lost again,** even with the mother's error. They are not kept.
- **Recombination finds as much as moves do, and other wirings.** It had 5% of the proposals, from a population that is crowded where the front is dense, and without the mother's error.
- **We had meant to pay with the islands.** After 20,000 they make under one find in 1,000, but theirs lead furthest, and they open the families that others tune. They only lost a sixth of their turns.
- At the end of the same search, every way made 0 to 4 such finds in 600, so that sample could not rank them.

## The changes

1. **Whole parts** (`search/additions.py`). Thick links join two to eight leaves, as many as an expert group or a stage spans, on the spare ports or in proportion to the uplinks. A thin core joins two rails or all. A bare network's leaves end where groups do.
   Moves that took a whole genome are also made on each of several networks, and a port can move between networks.
2. **Pairings** (`search/pairings.py`). The members that the sweep has reached are an even cover, so they are the parents. Their children compete with the sweep's moves in one pool, which has half of the proposals.
   A find near the fastest is swept sooner, more moves are made on all networks at once, and a thin core is cut into as many planes as its switch needs.
3. **Slower twins.** A third of the seeds of `wide-groups` lacked a fifth of the fast end, and team 10's largest misses were alike: two ports at half the speed, under their own spines and a core. Neither step pays alone, so one move makes both.
   Clusters of 2,048 GPUs and more now get all the candidates.
4. **Three times the training.**

| `wide-groups`, 100,000 evaluations, one seed | Matched | Near | Overpay | Core-seconds of screens | Of proposing | Members swept |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 92.0 | 95.2 | 3.3 | 1,687 | 154 | 619 |
| The first form of 1, with three times the sweep's candidates | 96.6 | 98.9 | 2.0 | 1,621 | 217 | 1,602 |

On team 10 the same two matched 96.8 and 97.6%, and both overpaid by 18%. The first of those was a divided search.

| Team 10, 50,000 evaluations, three seeds in turn on 32 cores | Matched | Near | Overpay | Core-seconds of screens | Of proposing |
| --- | --- | --- | --- | --- | --- |
| With 1 | 90.3, 91.0, 94.0 | 79.6, 83.8, 88.6 | 26, none at any price, 18 | 8,108, 5,517, 6,058 | 162 to 219 |
| **With 1 and 2** | 96.5, 97.3, 96.2 | 95.7, 99.0, 98.6 | None at any price, 2.8, none at any price | 6,219, 5,859, 5,288 | 185 to 208 |

The parts of 2 were not tried apart, and its cores were shaped by team 10's misses. On `wide-groups` it gained nothing that three seeds can show: 91.5 to 95.0% against 92.1 to 94.9%, after 70,000.

| `wide-groups`, 50,000 evaluations, three seeds | After 30,000 | Matched | Near | Proposing, core-seconds |
| --- | --- | --- | --- | --- |
| With 1 and 2 | 79.3 to 81.1 | 88.6 to 92.4 | 78.4 to 97.1 | 106 |
| The same, with less fear of parts and work in the main search. **Not kept.** | 79.9 to 83.4 | 90.4 to 94.7 | 73.6 to 97.0 | 107 |
| The same, with all the candidates and three times the training | 85.2 to 85.9 | 89.5 to 93.1 | 79.0 to 94.4 | 145 |
| With 1 to 3 | 80.7 to 84.1 | 92.4 to 94.3 | 93.0 to 96.2 | 141 |
| **With 1 to 4** | 84.7 to 85.5 | 91.2 to 93.4 | 95.2 to 96.8 | 149 |

So training brings finds forward and does not change the end, and the slower twins removed the bad seeds. The second row was judged against a slightly smaller reference, which flatters it by half a point.

## Whole searches, and campaigns that nothing was tuned on

| 100,000 evaluations | Search | Matched | Near | Overpay | Core-seconds of screens | Of proposing |
| --- | --- | --- | --- | --- | --- | --- |
| `wide-groups` | Before, one seed | 90.8 | 93.3 | 3.5 | 1,687 | 154 |
| | The first form of 1, one seed | 95.6 | 97.6 | 2.6 | 1,621 | 217 |
| | With 1 to 4, two new seeds | 96.4, 94.2 | 97.1, 99.4 | 7.6, 1.9 | 1,240, 1,274 | 334, 331 |
| `hashed-planes` | The first form of 1, one seed | 98.3 | 100 | 0.6 | 708 | 212 |
| | With 1 to 4, two new seeds | 96.7, 98.8 | 98.0, 99.9 | 2.4, 1.1 | 594, 581 | 327, 331 |

**Both still miss the aim of 99%, and at this budget 2 to 4 gain nothing on them that these seeds can show.** The blind searches started from the first form's fronts, which flatters its rows. Third seeds were stopped unfinished.
Each new seed still adds to the references: the first row of `hashed-planes` matched 99.8% until two more seeds joined its pool.

`odd-groups` and `many-cards` were written beforehand, and first run when all was finished. Old and new took turns on 32 cores, and the reference pools only these runs.

| 35,000 evaluations | Search | Matched | Near | Overpay | Core-seconds of screens | Of proposing | The front's niches that were swept |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `odd-groups` | Before | 95.0, 94.9, 97.2 | 91.3 to 97.7 | 3.2 to 4.9 | 842 to 932 | 61 to 66 | 42 to 45% |
| | After | 98.7, 98.6 | 99.3, 100 | 0.2, 2.7 | 866, 914 | 143, 146 | 66 to 70% |
| `many-cards` | Before | 85.0, 83.6, 87.7 | 75.8 to 88.6 | 9.1 to 12.6 | 1,026 to 1,206 | 71 to 77 | 38 to 41% |
| | After | 95.7, 96.5 | 96.8, 99.6 | 2.2, 2.3 | 1,100, 1,119 | 139, 145 | 41 to 43% |

Runs had 250 s on an overfull machine. The new search's first seed of each was cut off, as were all its runs of team 01, and all runs of team 09, old and new. The old search finished team 01.
So **proposing takes about twice as long on 2,048 to 4,096 GPUs.** On 16,384 it is dearer too, by an amount that these runs do not give, and the finished search's fronts of teams 01, 09 and 10 were not judged here.

## Proposals that are never saved

They took 14% of the evaluators' time in a whole search of team 10: 811 core-seconds were deferred, 289 duplicates and 273 pruned. The service claims a duplicate's key before its screen, and so pays less for those.
The last front dominated or nearly tied 68% of the deferred ones, so most were bounds by another name. The structures that waste most are those with many members on the front, such as two networks with a core.
**We found nothing to cut there without losing those,** and cut nothing. Proposing became dearer.

## Left to try

- If proposing holds a job up, the training is the first thing to cut back, since it does not change the last front.
- Twin networks whose leaves differ a little, such as 89 and 96 GPUs, each under its own linked pods. Full-size runs of team 01 missed them before the pairings.
- Breeding on the race's estimates, for the misses that only fine scores show. It was not tried.
- Sweeping a member with a sample of its moves. A wiring of two networks now has 1,500 neighbours, and after 50,000 the sweep has reached 65% of the front's niches. The local search still starts from the others.
