# A surrogate, redesigns, and a bonus for untried shapes

## The problem

Fronts missed good wirings. Two whole searches of team 01 differed by 22% of the front, and one of them stood at 74 to 78% from 40,000 evaluations to its end.
Most work found nothing: in one search of that team, 32 of 6,950 neighbours, 10 of 5,611 children and none of 2,441 neighbours of the cover were more than a tolerance ahead of the front.

Each miss was printed beside the run's nearest member, with the tries in its niche. Almost none had been put off or given up. They had never been proposed, and came in families:

| Missed | Team | Why |
| --- | --- | --- |
| Pods whose spines are meshed, with few uplinks, where copper reaches | 01, 03, 08, 09 | The list has four oversubscriptions, and steps go one link at a time |
| Pods with more spines than uplinks | 06, 10 | Spines and links across must change together |
| Plain two tiers whose spines are exactly full | 06 | Resizing rounded the spines up |
| Small leaves in pairs, under twice the planes | 10 | A smaller switch needs another top |
| Twin networks with other cuts, or one of them only local | 07, 09, 10 | Two moves away, and the first gains nothing |
| Twins of 89 and 96 GPUs a leaf | 01 | Resilience is 0.827 with 89, and 0.777 and 0.797 with 88 and 90. Nothing but trying finds it. |

## The design

- `search/redesigns.py` has moves that keep a network's leaves and build each kind of top anew, move it to each switch, scale all its links, or part it and change one half.
- `search/surrogate.py` is a perceptron of three hidden layers, trained online on the campaign's own results. It gives a median and a spread for each score and for the distance from the front, the work, and the odds of a refusal.
  A bound is a censored example. `search/features.py` describes a genome without building it, and its rough cost is right to a tenth of a tolerance once corrected.
- `search/preselection.py` ranks candidates by that, and spreads the choice over cells, sources and shapes.
- Only 4,000 of the list are owed, down from 12,000, and the rest are candidates. The cover waits until the front stands still, and includes the redesigns, so `settled` is harder to reach.
- The composer lost its estimates and shelves, 150 lines. It pairs recent finds at random, and the surrogate chooses.

## Method

Runs were on one core each, with 4,000 in flight, one fixed evaluator and a shared cache of scores. The reference pooled every run so far and a whole search of each team on a cluster, so it grew:
compare figures only within a column, and allow a point or two between its rows. Cells are the share matched, and the share near the fastest. **Each is one seed**, and two seeds of one variant differ by up to 10 points at 10,000 evaluations.

## Which model

A surrogate had [lost before](breeding.md), because it likes what is already on the front. It did so again, and paid only together with the redesigns and the bonus for untried shapes.

Trained on four fifths of a search's results, and asked to rank the rest. The figure is the share of the front's gain in the best tenth.

| Model | Team 03 | 06 | 07 | 01 |
| --- | --- | --- | --- | --- |
| LightGBM on the distance from the front | 49% | 55% | 67% | 18% |
| LightGBM on the three scores | 49% | 63% | 45% | 5% |
| A perceptron on the distance | 41% | 36% | 67% | 24% |
| A perceptron on the scores, with their spreads (a slightly shorter log) | 44% | 70% | | |

They are about equal. The perceptron is 60 lines of numpy, trains without pauses and takes censored examples, while LightGBM would bring SciPy and OpenMP to every node.
Team 01's gain came from a new family, which no model foresaw.

The weights of a candidate's promise began from a logistic regression of "0.7 tolerances ahead" on 106,000 proposals of six teams: 0.85 for nearness, 0.88 for the hoped lead, -0.38 for the log of the cell's tries, and -0.82 for each part.
The tries of the niche added nothing.

## Each step

After 20,000 evaluations, undivided.

| Variant | 01 | 03 | 04 | 06 |
| --- | --- | --- | --- | --- |
| Before | 70, 95 | 53, 63 | 85, 82 | 91, 100 |
| A surrogate of the distance alone, on the old moves | 67, 95 | 76, 64 | | 93, 99 (at 18,500) |
| Redesigns, twins described like their mother, and a spread over moves | 71, 95 | 91, 91 | | 93, 99 |
| The hoped lead, from predicted scores | 76, 99 | 91, 90 | 86, 85 | 96, 98 |
| A fear of parts, more moves, and no early cover | 74, 95 | 93, 92 | 94, 95 | 97, 98 (at 18,400) |
| **A bonus for shapes that are often bred and not yet tried**, and no leaps | 90, 99 | 93, 94 | 100, 100 | 98, 99 |

Learning the work from bounds then took team 06 from 31 to 22 ms an evaluation, and team 09 from 82 to 63, at about the same shares.

With 16 copies, each of which hears only its own bounds:

| Variant | 03 | 06 |
| --- | --- | --- |
| The final moves, with no surrogate | 53, 64 | 89, 100 |
| 4 tries at a candidate for each proposal | 62, 82 | 87, 100 |
| 8 tries | 81, 86 | 95, 100 |
| 16 tries | 84, 84 | |
| 8, and a local search that leans to front members rather than to the fastest | 87, 83 | 95, 100 |

So the tries begin at 9 and fall to 4. Proposing takes about 0.65 ms at 4 and 1.1 ms at 7, against 0.45 before, and more in a copy, which trains four times as much.

A small cluster's screens take only 2 or 3 ms, and nine tries made `examples/256.yaml` take 47 s for 20,000 evaluations on seven evaluators, against 29 s before. Below 8,192 GPUs the tries now fall with the size, to three, and it took 25 s.
On two held-out small campaigns, `320-dual-ports` and `1536-two-cards`, three seeds of 30,000 then matched at least 99.8%, also near the fastest, and overpaid by at most 1.1%. Their reference includes three runs of 60,000 with nine tries, two of which said `settled`, rightly.

## What failed

- **A surrogate alone made the search narrower.** It learned from random draws that two networks are bad, and team 03's twins had no tries at all. They are now described by their mean and their difference.
- **Leaps,** or moves from candidates that have no scores yet: 30 finds in 19,500 proposals, against 374 in 24,200 for scaling all links.
- **Unbounded hope.** Kinds that are always refused have no scores, so they stayed uncertain and were chosen again. They now count as distant, and the lead is capped.
- **Four tries looked as good as seven** on teams 01 and 06, undivided. They are not on team 03, or in copies.
- **Fairness among niches by itself** changed nothing on 03 (62, 82 against 62, 83). A member of the front still got no moves in 20,000 evaluations, because thousands of young niches came first. Halving the reach mended that.
- **Small copies of the campaigns** were only two to four times as cheap, and had other fronts. All tuning was at full size.
- **A fifth of team 03's fast end was a fault of the screen,** which took two chords of nearly one length for 4% faster. The fine stage found them slower. Chasing such misses is wasted, so check a strange family there first.
- **The cover finds little:** 12 in 72,000 proposals. It stays only as the evidence for `settled`.

Doubled uplinks and slower twin dimensions found nothing in 5,400 tries at 16,384 GPUs. They stay, since small campaigns need them. Crossover was not ablated.

## What it costs

The search finds more wirings near the front, and those need exact screens: 10,000 to 18,000 a campaign. Over the ten teams' whole budgets, screens and dropped proposals rose from 31,600 to 34,100 core-seconds, though the evaluator had become faster, and proposing took 2,000.
Teams 03 and 06 went from 23 and 19 ms an evaluation to 31. Late in a search most screens only make the front denser, and that is the work to cut next.

## A campaign that was not tuned on

`16k-experts-quad`, through `fabricsearch run` on 32 cores, old and new in turn, with seeds 21 to 23 and 1,620 core-seconds of search each. That gave about 25,000 evaluations, and 33,000 in the best new run. The reference pools the six.

| Search | Screen front matched | Near the fastest | Overpay | Fine front near the fastest | Overpay |
| --- | --- | --- | --- | --- | --- |
| Before | 83 to 87% | 85 to 91% | 42 to 45% | 93.6 to 99.0% | 2.2 to 5.1% |
| After | 96.9 to 99.7% | 97.4 to 99.9% | 1.1, 44 and 45% | 97.7 to 99.8% | 1.2 to 2.0% |

Whole budgets are in [the manual](../docs/search.md#how-much-it-finds).
