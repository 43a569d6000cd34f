# Candidates by need, and moves that are paying

**Fewer candidates for a still front were tried, and are not kept.** The rest is.

## The problem

Proposing took 4,300 core-seconds of the main job, or 4.3 ms a result, where 1.5 was wanted. And team 10 still missed whole families.

**The roofline.** A result needs 1.25 proposals. With one candidate each, at the 0.3 ms that a candidate takes in Python, and 0.5 ms for filing and training, that is 0.9 ms. The rest buys a choice among about six candidates.

That choice is only worth something while there is something to find. These are the finds that led the front by half a tolerance, in each 10,000 evaluations of a whole search:

| Team | 1st | 2nd | 3rd | 4th | 5th | 6th | 7th | 8th | 9th | 10th |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 01 | 287 | 82 | 45 | 42 | 20 | 17 | 9 | 6 | 6 | 3 |
| 03 | 644 | 256 | 130 | 51 | 31 | 21 | 14 | 5 | 5 | 10 |
| 04 | 277 | 45 | 1 | 1 | 1 | 0 | 0 | 0 | 2 | 3 |
| 09 | 984 | 352 | 186 | 140 | 95 | 58 | 27 | 21 | 23 | 29 |
| 10 | 641 | 398 | 254 | 122 | 71 | 57 | 45 | 49 | 44 | 59 |

## Method

A new undivided proposer was told the first part of a real search, and went on with 1,000 in flight and real scores. The script is `experiments/divided_searches/go_on.py`.
Cells are the percentages of the pooled screen front that are matched, in all and near the fastest. **No run is a whole budget.**
A new proposer makes its moves again, and team 10's had a move that its log had not. So these runs flatter the local search, and show best how fast a new family is taken up.

## The supply

| From 30,000 to 40,000, one seed each | Team 01 | Team 03 | Proposing, ms a result |
| --- | --- | --- | --- |
| At the start | 94.6, 98.8 | 97.1, 99.1 | |
| 9 and 10 tries at a candidate | 98.0, 99.1 | 99.7, 99.8 | 4.2, 4.8 |
| 3 and 3 | 98.3, 99.0 | 99.0, 99.7 | 2.3, 2.7 |
| By need, with all that is kept below | 97.7, 99.2 | 99.8, 99.9 | 3.5, 3.9 |

A third of the supply halves team 03's pace while it is still finding, and costs team 01 nothing. So a fixed half, which [we had meant to land](price-of-work.md), would have been wrong for both.
`search/stir.py` measures the pace of finds. We kept the supply whole at 50 in 10,000, and let it fall with that to a third. By itself, on team 03's whole log with 16 copies, that took proposing from 4.4 to 3.3 ms a result, side by side on a busy machine.
We first used finds that lead by a whole tolerance. Those run out at 30,000 on team 03, which is too soon.

In two whole jobs, proposing then took 3,200 and 3,500 core-seconds. But team 01's screen fronts got worse:

| Team 01, against the pool of all four | Matched | At half the tolerances | At a quarter |
| --- | --- | --- | --- |
| Two searches before | 99.9, 99.5 | 96.0, 97.9 | 90.5, 92.7 |
| Two with all that is on this page, but for the plain spines | 98.3, 98.8 | 91.0, 93.2 | 84.2, 82.4 |

Team 07's did not. **Our wrong guess was that a front which stands still at the tolerances has nothing to gain.** By fresh scores it [needs half of them](fresh-scores.md#the-main-job), and there a third of the supply was 2 points behind in both trials above.
So the cut was taken back. `dce5c8af` has it.

**That the cut was the cause is not shown.** From 25,000 to 31,000 on team 01, three runs each matched 94.8 to 96.4% with it, 95.3 to 96.3% without, and 95.5 to 95.6% with twin networks allowed too. Those runs were cut short before the supply had fallen far.
The service had also changed how many screens it keeps in flight. Whole searches must decide.

## What holds team 10 back

One proposal in twenty skips the surrogate. Late in team 10's search, **those did four times as well as the ones that it chose:**

| From 60,000 on | Proposals | Core-seconds | Finds that the front did not match |
| --- | --- | --- | --- |
| Neighbours, chosen | 3,560 | 308 | 33 |
| Neighbours, not ranked | 358 | 41 | 13 |
| Islands | 4,604 | 388 | 1 |
| Transplants | 316 | 31 | 2 |
| Children | 689 | 39 | 0 |
| Returns to wirings that were put off | 171 | 114 | 2 |

The local search knew within a few tries that one move was paying. The surrogate took thousands, feared the wirings' parts and work, and spread its choice over the moves.
Each row below changes one setting, from 40,000 on. It is the mean of three seeds, which differ by up to 1.3 points in all and 2.5 near the fastest.

| Team 10 | After 3,000 more | Core-seconds for those | After 780 core-seconds |
| --- | --- | --- | --- |
| As it was | 94.0, 95.7 | 420 | 95.8, 96.7 |
| **A candidate gains the log of its move's recent yield** | 95.0, 97.6 | 548 | 95.8, 98.3 |
| **Islands get 20% and not 50%** | 94.5, 96.0 | 383 | 96.9, 97.8 |
| A third of the supply | 94.3, 97.1 | 554 | 95.2, 98.1 |
| Work is feared a third as much | 94.5, 96.3 | 498 | 96.1, 98.1 |
| Parts are feared a quarter as much | 93.5, 95.8 | 362 | 95.6, 98.1 |
| More fairness among niches, and more reach | 93.4, 95.5 | 386 | 96.2, 97.6 |
| Four times the least allowance | 94.1, 95.7 | 403 | 95.6, 96.7 |

The first two are kept. The islands give up only half of their share, only after 20,000, and only while the front moves, since they are for a search that is stuck.
Whatever finds more near the fastest also costs more, because those wirings take 200 to 260 ms, against 45 to 80 at the slow end. **Preselection cannot steer team 10 away from dear wirings without losing matches.**

## One port with plain spines

A search of team 01 stood still from 30,000 to 60,000, and lacked 4%. Much of that was twin networks of which one has linked pods and the other plain spines.
Of 400 random tries of a move that parts a network and gives one part plain spines, 6 and 12 led two seeds' fronts by half a tolerance. Five other such moves had 0 or 1. On teams 03 and 10 none did.

| Team 01, matched after so many more than 40,000, two runs each | 0 | 4,000 | 15,000 |
| --- | --- | --- | --- |
| The search that stood still | 94.4 | 95.9, 96.4 | 97.8, 99.1 |
| With the move | | 97.5, 97.5 | 98.2, 98.9 |
| The other search | 96.5 | 98.5, 98.5 | 99.3, 99.3 |
| With the move | | 98.2, 99.0 | 99.3, 99.6 |

It is kept. It only brings those finds forward, which matters to the verdict, and it was designed from these misses.

## Duplicates

About 3.6% of builds repeat a saved wiring. The surrogate likes them, since they look like members of the front. Of 547 on teams 03 and 10:

| Kind | Share | Now |
| --- | --- | --- |
| Two networks that are alike port for port, which one with both's ports repeats | 60% | Never proposed. All of 444 such genomes had the key of the joined one. |
| The same upper tiers in another order | 7% | Snapping sorts them. |
| Two tiers or dimensions that add up to one, and global links under another stride | The rest | Left: each is a rule of its own for under 0.4% of builds. |

A further 12% are refused for their connectivity or lossless classes, at 3 to 7 ms each, which is 1 to 3% of the work.

## What failed

- **Making the Python quicker.** On a replay with the same proposals, no line has over 2.3% of the time. Six changes to the hottest (the archive's points, the moves' yields, the tops, the legal pods) saved 2% together, and were dropped.
  Moves and snapping would have to be compiled as a whole, on genomes as arrays.
- **A move for a thin second top that joins all rails.** One search had found such wirings, 3.3 tolerances ahead. None of 632 random ones led by a tolerance.
