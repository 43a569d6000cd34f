# Sweeping the front, and correcting the surrogate by a candidate's mother

## The problem

Only about half of the main job's fronts [met the aims](fresh-scores.md#the-main-job). We had read the misses as wirings whose lead only fine scores show, and meant to breed on the race's estimates.
**That guess was mostly wrong.** We printed each miss of seed 403 with its screen, and with the logged wirings from which one move leads to it.

| Team | Misses by fresh fine scores | Left if about 1,000 more of the run's own screen front are re-checked | Lead by over 1.3 tolerances | Have two networks | Tries within 10% of the fastest step | Misses there |
| --- | --- | --- | --- | --- | --- | --- |
| 01 | 13 | 11 | 3 | 54% | 60% | 0% |
| 03 | 40 | 30 | 13 | 35% | 67% | 20% |
| 06 | 20 | 17 | 11 | 0% | 70% | 5% |
| 09 | 95 | 66 | 36 | 55% | 34% | 0% |
| 10 | 110 | 94 | 60 | 72% | 19% | 31% |

So there were two causes. The fine front was too thin, which the race has since mended. And the search missed small families that lead by screens too. Many are one move from a member of the front.
The local search shared its tries among 6,000 to 16,000 niches, of which 120 to 390 are on the best known front. Its parents and the surrogate's choice were both weighted against slow wirings and against parts.

## The limit

A front thinned to one tolerance has 370 to 610 members, with 95,000 to 206,000 untried neighbours at the end of a whole search. So a budget can score only part of them, and must rank the rest.
We scored samples of 900 to 2,000. Cells are the finds in 1,000 that lead the last front by half a tolerance.

| | Team 03 | 09 | 10 |
| --- | --- | --- | --- |
| The search's own last 10,000, [in earlier runs](supply-by-need.md) | 1.0 | 2.9 | 5.9 |
| Those neighbours at random | 0.5 | 2.5 | 5.6 |
| The surrogate's best, with no fear of parts, work or slowness | 3.0 | 23 | 26 |
| The same, spread over the moves | 3.5 | 19 | 23 |
| The same, spread over the parents | 2.5 | 13 | 11 |

Many of a sample's finds are of one family, so the first row is a little unfair. Still, the search's last tries were no better than random neighbours of an even cover.

## The two changes

**The sweep** (`search/sweep.py`) is Pareto local search. It makes every move from the member that most leads those already swept, which is farthest-point sampling by the additive epsilon indicator.
So it needs no grid, a large find comes next, and the cover gets closer for as long as the budget lasts. Copies need no agreement, since each makes its own share of any member's moves.

**The mother's error.** The surrogate is most wrong on a family that has just been found, and is wrong alike on its neighbours. So its error on the mother is added to its guess at each child.
These are areas under the ROC curve on the samples above, for a lead of 0.35. The samples were mostly chosen by the first row, which therefore looks worse than it is.

| Ranked by | Team 03 | 09 | 10 |
| --- | --- | --- | --- |
| The promise, as it was | 0.70 | 0.71 | 0.63 |
| The same with four times the training | 0.79 | 0.73 | 0.72 |
| The same with twice the width too | 0.74 | 0.76 | 0.68 |
| The hoped lead alone | 0.68 | 0.66 | 0.60 |
| **The hoped lead, with the mother's error** | 0.77 | 0.80 | 0.69 |
| A logistic fit that also has the mother's nearness, on the same samples | 0.87 | 0.90 | 0.83 |

Each by itself, on team 09 from 40,000 evaluations (84.8% matched) to 50,000, undivided, one seed each. The sweep had 70%.

| | Matched | At half the tolerances |
| --- | --- | --- |
| Neither | 89.6 | 69.9 |
| The sweep | 90.8 | 71.3 |
| The mother's error | 90.8 | 71.5 |
| Both | 92.8 | 72.6 |

## Whole searches

`experiments/sweeps/search.py` runs 100,000 with 16 real copies and 3,000 in flight. The reference is the best known screens and seed 405's, so it favours the first column.
Cells are the percentages matched, in all and at half the tolerances. **Each is one seed,** and team 09's show that seeds differ by a point or more.

| Team | Seed 405 | No sweep, with the mother's error | **A share of 40%** | 50% | 75% | 40%, with the new moves | The same, sweeping to 1.2 tolerances behind |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 01 | 98.8, 91.4 | 99.5, 93.8 | | 99.7, 97.9 | | | |
| 02 | 100, 98.5 | | | | | 100, 99.8 | 100, 99.4 |
| 03 | 99.6, 93.0 | | 100, 97.8 | 100, 97.1 | 99.9, 96.5 | | |
| 06 | 99.9, 97.2 | | | 99.9, 98.1 | | | |
| 07 | 99.3, 91.9 | | | | | 100, 96.8 | |
| 08 | 100, 96.8 | | | | | 100, 97.2 | |
| 09 | 96.5, 84.3 | | 99.3, 93.6 | | 97.9, 89.1 | | 98.2, 88.5 |
| 10 | 94.8, 85.7 | | 97.0, 91.1 | | Timed out | 98.5, 92.5 | 98.5, 92.4 |

A larger share starves the islands and the local search, which still open the families that lie behind the front.

**Two new moves** were designed from team 10's two largest misses, so its last two cells flatter them. They were not tried apart in whole searches.

- A *bypass* gives one more uplink to two thin tiers that join all rails. Of 1,127 from seed 405's front, six led by 3.0 to 3.6 tolerances. [An earlier trial](supply-by-need.md#what-failed) had drawn its genes at random, and found none.
- *Slower ports* give one network twice the ports at half the speed, under two tiers. Of 721, two led by 1.8 and 1.9. A network of three ports can now also be parted with two in the changed half.
- Our first try at that family let the move for a further slower network add two ports. All but 11 of its candidates were illegal or too bulky, and none came near.

## The main job

Seed 406 ran on 1,000 cores with the sweep and the mother's error, but without the new moves. It also had a denser fine front, and a screen and a fine stage with fewer errors, so **the gain by fresh scores is that of all these together.**

| Team | Seed 405, confirmed | Seed 406: screen | Fresh fine | Confirmed | Verdict, and its range |
| --- | --- | --- | --- | --- | --- |
| 01 | 98.9 | 100 | 99.7 | 99.8 | `moving`, 0 to 4.4 |
| 02 | 100 | 100 | 100 | 100 | `settled`, 0 to 0.5 |
| 03 | 98.8 | 99.7 | 99.5 | 99.8 | `moving`, 0 to 6.7 |
| 04 | 99.6 | 100 | 99.3 | 99.4 | `settled`, 0 to 0.5 |
| 05 | 99.6 | 100 | 100 | 100 | `settled`, 0 to 0.5 |
| 06 | 99.3 | 99.8 | 99.2 | 99.5 | `moving`, 0 to 2.1 |
| 07 | 99.1 | 99.8 | 99.4 | 99.7 | `settled`, 0 to 1.4 |
| 08 | 99.5 | 100 | 99.9 | 100 | `settled`, 0 to 0.5 |
| 09 | 96.4 | 98.5 | 97.2 | **97.9** | `moving`, 0 to 9.2 |
| 10 | 92.7 | 97.2 | 95.4 | **96.2** | `moving`, 0 to 16.7 |

**It costs work.** Screens took 39,500 core-seconds for 32,600, and proposing 5,100 for about 4,000, on slower hosts and with a changed screen. Team 10's rose most, as its finds are dear. The aims of 28,000 for both, and of 1.5 ms a proposal, are missed.

## Campaigns that nothing was tuned on

One whole search each, before and after all the changes on this page, under one model. The reference pools only the two. Cells are the percentages matched by screens, in all and near the fastest, and the screens' core-seconds.

| Campaign | Before | After |
| --- | --- | --- |
| `wide-experts` | 95.9, 100, 2,226 | 99.3, **97.9**, 2,406 |
| `quoted-parts` | 100, 100, 2,420 | 100, 100, 2,536 |
| `sprayed-tenants` | 100, 100, 2,939 | 100, 100, 3,175 |

So the gain carries over where there was one to make, for 5 to 8% more work. But that run was worse near the fastest, which now gets fewer tries. One seed cannot say whether that is the cause.

## Five seeds of the release

Seeds 407 to 411 ran `00c78bd2`, two of them with faults. Each was judged against the other four and the best wirings known. **That reference is much stronger than seed 406's, and the figures are lower.**
[The manual](../docs/search.md#how-much-it-finds) has the ranges of all ten teams.

| Team | By screens | Confirmed, for each seed | Near the fastest, confirmed |
| --- | --- | --- | --- |
| 01 | 99.7 to 100 | 99.3, 99.4, 98.5, 99.6, 99.8 | 100 |
| 03 | 99.7 to 100 | 99.5, 97.0, 99.3, 98.6, 99.0 | 99.4 to 100 |
| 09 | 97.0 to 99.5 | 97.5, 96.1, 97.4, 96.2, 94.5 | 98.9 to 99.2 |
| 10 | 95.8 to 97.6 | 94.9, 93.8, 93.2, 93.5, 92.6 | 81.9 to 97.3 |

Of the 50 fronts, 36 meet the aims, and the worst seed does on six teams. On teams 01 and 03 the screens have converged, so what is left there does show only in fine scores, as we had first thought.
Every seed of team 10 overpays by over 30% on some wiring near the fastest, and by screens too.
For four seeds, the worst by screens is one wiring that only seed 408 found (`e867e517`, 90M, 5% slower than the fastest). It splits four 100G ports into networks of three and one, and gives the smaller a thin third tier.
Seed 408 in turn lacks the fastest wirings, which fold their leaves and mesh their spines, so its fastest is 1% slower than the others'. The overpays are thus families that a seed never reached, and not errors of the race.

## What stands in the way

Teams 09 and 10 still gain a point or more in their last 40,000. Their misses are now a dozen families of two unlike networks, with one to eleven members each, and each seed misses different ones.
Most need two or three changes at once, such as leaves of 32 and 36 with other pods, or a bare network on other rails. One move from the front does not reach them.

## Left to try

- Two moves from a swept member, with the first only predicted. [Such leaps failed](preselection.md#what-failed) before the mother's error was known.
- Four times the training, which ranked better on all three teams. The learner is one core, and would have to be spread.
- The mother's error for the islands' neighbours and the transplants, which have none yet.
- Breeding on the race's estimates. On team 10, crossed networks led by 2 to 4 more tolerances by fine scores than by screens, though the fine stage has since been mended.
