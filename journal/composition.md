# Composition, and a local search that shares its budget among niches

## The problem

On `benchmarks/teams/03-multiplane-experts.yaml`, 0.5.0's worst seed matched 82% of the pooled front and overpaid by 44%. It missed two or three unlike networks side by side.

The model has changed since. Ports now pair by position, which refuses the old favourite, leaves with no uplinks beside another network. Of the first 22,000 proposals, over a third could not be built.
So each miss was printed again beside the run's nearest member, and the tries in its niche.

| Missed on team 03 | Why | Now |
| --- | --- | --- |
| Two networks of 400G, alike but for their stride or fold. Pairs of two-tier networks are 41% of the pooled front. | The second network had few variants | A move tries eight shuffles |
| The same, a little leaner | The slowest network sets the pace, and moves changed one at a time | Moves and mutations are also made on all networks at once |
| Those twins with their leaves joined, and no spines | No move | A move |
| Folded leaves in a mesh over each plane | Not listed, and no move | Both |
| Other oversubscriptions in niches that had had 30 tries | The newest finds took every turn, by steps of one link | One move sweeps the ratio. Turns are shared by niche. |
| Pods with meshed spines, though listed | The list has 20,000 genomes, and only a random 12,000 were owed | One network, few parts and the fastest links come first |

## The design

`search/composition.py` keeps a front of cost and step time for each speed, number of ports and rails. It combines the cheapest few that keep one pace, and prunes by their estimated scores.
Four fixed lists of pairs were deleted for it.

`search/climber.py` replaces the climber and the scout. It ranks each find and move by the move's gain overall, corrected by what that niche has gained, and by the find's distance from the front.
Tries count when they are sent, so thousands in flight spread over many niches. The scout had taken only finds that beat their niche's nearest approach to the front. That record was set
while the front was still weak, which is probably why it made only 2 finds in 2,800 late tries on teams 01 and 06.

A bound stops as soon as it is dominated, so it looks nearer to the front than it is. In 120 bounds each of teams 03 and 06, resilience was too high by a median of 3.7 and 1.5 tolerances,
and the step too short by 0.02 and 0.1, or 6 and 11 at the 90th percentile. A bound now counts as 2 tolerances less resilient and half of one slower.

## Each step

These are single runs on team 03, with up to 4,000 in flight, against the pool of all eleven. Cells are the share matched, and the share near the fastest. Two seeds of one variant differ by up to 15 points, so **no single step's gain is shown.**

| Variant | After 20,000 | After 40,000 |
| --- | --- | --- |
| 0.5.0's proposals, with allowances | 52%, 65% | 72%, 89% |
| A first composer, four fifths of whose wirings broke the pairing | 44%, 54% | |
| A second, with twins and joint moves. Bounds taken as they are. | 55%, 73% | |
| The same, with bounds 3 tolerances worse | 56%, 72% | |
| The new climber and the sweep, two seeds | 58%, 75%; 62%, 69% | 86%, 87% |
| Joined twins, meshed planes and the new list, two seeds | 56%, 73%; 56%, 71% | 90%, 92%; 92%, 94% |

Old and new then ran in turn on idle cores, for about 2,000 core-seconds each, with the same evaluator and three fresh seeds. Team 03 is the campaign that all this was tuned on. The reference pools the six runs.

| Search | Evaluations | ms each | Matched, worst (mean) | Near the fastest | Overpay, worst (median) |
| --- | --- | --- | --- | --- | --- |
| Old, with no allowance | 54,000 to 68,000 | 32.8 | 80.2% (86.2%) | 82.9% (85.5%) | Unbounded (26%) |
| New | 69,000 to 74,000 | 26.5 | 95.2% (96.7%) | 92.3% (95.2%) | Unbounded (18%) |

None said `settled`. At 220 core-seconds and one seed, pymoo's NSGA-II on the same genome matched 64% on team 03 and 44% on team 05, and this search 88% and 100%, of the two runs' pool.

On `1536-two-cards`, which was held out, three seeds of 100,000 each matched 100.0% of the reference and of its designs near the fastest, and overpaid by at most 0.6%. The reference pools them with two runs that had no allowance.
They reached 99% within 116 core-seconds, and two said `settled`.

## Wrong guesses

- **That unlike networks, each the best of its kind, would be the cure.** The composer made 6 finds in 1,195 proposals, against 506 in 16,087 for the moves. What wins under today's model is a network beside a shuffled
  copy of itself. The composer keeps 5%, since only it leads systematically to two speeds side by side. Its worth there, and under `port_pairing: best`, was not measured.
- **That estimates are cheap.** Its second version drew twelve combinations a turn, and took 60% of the proposer's time on `384-pipelines`. It now draws one pace a turn, and rests after barren turns.
- **That small campaigns would do for tuning.** Under today's model 0.5.0's proposals match 99.5% on `2048-two-cards` after 33,000.
- **That the new climber gains everywhere.** On team 06 its one run matched 96.2% after 20,000, and the earlier one's 98.8%, of their pool.

Islands and a learned guess of scores were not tried.

## What is left

The largest misses near the fastest on team 03 are 1.1 to 1.3 tolerances ahead, in niches that the run never tried: twins with strides of 16 and 64, and joined twins of unlike sizes, which take 0.5 to 1 s to screen.
The unbounded overpay of the tuning runs came from the very fastest corner, twins with 80 uplinks a leaf.
