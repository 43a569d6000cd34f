# What the search misses under the model of 0.8.0

Triples are percentages, by screens unless stated: matched / matched near the fastest / worst overpay there. **No team's front was judged by fresh scores.**

## The misses have moved

Each row is a whole search on 1,000 cores. Its reference pools the other seed, if any, with the best wirings of earlier releases, screened again.

| Team | Its first half, against its end | First seed | Second seed |
| --- | --- | --- | --- |
| 01 | 96.9 / 100 / 25 | 99.8 / 100 / 0 | 99.1 / 100 / 0 |
| 02, 04, 05, 08 | 100 / 100 / 0 | 99.5 to 100 / 100 / 0 | |
| 03 | 99.5 / 99.8 / 2.2 | 99.9 / 100 / 0 | 99.9 / 100 / 0 |
| 06, 07 | 99.7 to 100 / 100 / 0 | 99.9 to 100 / 100 / 0 | 99.9 / 100 / 0 |
| 09 | 98.7 / 100 / 0 | **97.5** / 99.5 / 1.2 | |
| 10 | 95.6 / 97.6 / 47 | **98.7 / 95.9 / any** | **95.0 / 95.5 / 42** |

The second seed had transplants, but not the move below, whose finds are in team 10's reference. By saved fine scores, team 03's second seed has 99.9 / 100 / 0, and its first, whose race was cut short, 97.4 / 99.8 / 1.4.

The wrong guess was that team 03's slow end still needed [even effort](even-effort.md), or breeding on estimates. With a screen that is close to the fine stage, it has nothing left to find after 60,000. Neither was built.
Team 09's misses lead by under 1.4 tolerances, and are mostly slow.

## Team 10: one port joins the rails

Its late finds lead by up to 8.5 tolerances, and most share one trick. Three of a GPU's ports keep their rails apart under two tiers. The fourth has three tiers, whose cores each serve two rails.
For 3% more cost and 3% more time, the worst failure slows one job by 22% and not by 72%, and resilience goes from 0.61 to 0.70.

It took three moves: part the network, give one part three tiers, and cut its cores across the rails. The first two gain nothing. The first seed got there after 52,000 evaluations, and at other prices after 72,000 and 86,000.

- **Joining the rails more directly fails.** Sixteen wirings with side links or a spine between the rails were 2 to 43 tolerances behind, most of them far slower when healthy.
- **One move now does all three steps,** and an island makes it. With no surrogate, 33 of 540 random tries led the first seed's final front by over a tolerance.

`4k-small-switches` is a new campaign of the same kind, at a third of the cost. There 21 of 60 such tries led a front of 24,000 evaluations, by up to 14 tolerances.

| `4k-small-switches` after 20,000 of 40,000, against all the other runs | One seed | Another |
| --- | --- | --- |
| Before | 73 / 67 / 42 | 67 / 65 / 82 |
| With transplants | 75 / 69 / 81 | |
| And the move | 83 / 83 / 12 | 80 / 89 / 21 |

The last row also had the two recipes that failed, below. No run was finished, so **the aims are not shown on this campaign or on team 10.** The move was designed from both, so its gain is not held out.

## Transplants

A structure that is found at one price has to be found again at each other. `search/transplants.py` gives it the leaves and the bandwidth of another member of the front.
On `4k-small-switches` its tries made 34 to 40 lasting finds in 1,000, about as many as the local search's. By itself its gain is within the seeds' spread. On team 10, from 55,000 on, 267 tries found nothing.

## Are there other such families?

Random pairs of structural moves were tried on members of the pooled fronts, with no surrogate.

| Tries | Count | Over a tolerance ahead | The best |
| --- | --- | --- | --- |
| One or two moves on one part of a parted network, `4k-small-switches` | 2,917 | 4 | 2.9 |
| Two moves, the same | 4,407 | 3 | 1.3 |
| Two moves, team 10 | 1,467 | 1 | 1.1 |

Five of those eight join the rails. So no other family of that size is two moves away, and blind compound moves are a poor use of the budget. Two islands for them, any move on one part and paired leaves in parted networks, made no lasting find in 441 tries, and were removed.

## Left to try

- Whole seeds of teams 09 and 10 with the move, judged by fresh scores. Team 10 also ends with 580 to 1,100 wirings put off.
- Every move at once from a find that leads by several tolerances, past the surrogate. The local search counts any lead over one as one.
- Whether real hardware gains as much from such cores as the model says.
