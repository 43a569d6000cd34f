# A verdict on the returned front

Triples are as in [the search's entry](finding-families.md).

## The rule

The first half of a search must itself meet the aims, against the whole search's screen front and against its fine front.
Re-checks go to late and slightly better twins, so few early wirings have fine scores. The others count at the scores that `Residuals` expects.

The test of the first quarter is gone, since it kept good runs `moving`. A still front owes 5,000 neighbours, not all of them: a large one has 150,000, and they had made [12 finds in 72,000 tries](preselection.md#what-failed).

## How it was chosen

Three seeds each of `512-experts`, `384-pipelines` and `2048-two-cards` were cut at 10,000, 20,000 and 50,000 evaluations, and re-checked to the end.
Against the other seeds and longer runs, 5 of the 27 fine fronts meet the aims. The replays do not count the owed neighbours.

| Rule | Good ones passed, of 5 | Bad ones passed, of 22 |
| --- | --- | --- |
| Before: the screen's half and quarter | 2 | 0 |
| The screen's half at 98 / 99 / 3 | 4 | 6 |
| The screen's half at 99 / 99 / 3 | 4 | 4 |
| Both fronts' halves at 98 / 99 / 3 | 4 | 1 |
| **Chosen:** both at 99 / 99 / 3 | 3 | 0 |

The two good ones that fail had only 20,000 evaluations. A front usually missed about half as much as its own first half did, but sometimes as much.
Wrong guess: 98% seemed safe, until two longer runs joined the reference.

Afterwards, [five whole runs](whole-budgets.md) met the aims, and all said `settled`, two of them at 16,384 GPUs. Two of `384-pipelines` at 100,000 missed them, and said `moving`.
On `4k-experts` it did badly: two seeds that met the aims said `moving`, and [one that just missed them](bugs/settled-front-misses-its-cheap-end.md) said `settled`.

## Limits

- The rule reads one search's history, so it cannot see a family that was never approached.
- Where fine scores are noisy, lucky late wirings keep a front `moving`, though final scores would erase most of those gains.
- While a campaign runs, the verdict is that of the screen alone.
