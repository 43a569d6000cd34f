# Breeding on screens that the re-checks have corrected

**It gained nothing, and is not in the product.** The code is `experiments/corrected_screens`. Triples are as in [the search's entry](finding-families.md).

## The trial

A finished run of `4k-experts` got 15,000 more evaluations, and the re-checks that followed. Its proposer was told every screen and bound, old and new, either as it is or at the fine scores that `Residuals` expects.
So the archive, the islands and the surrogate all worked on corrected scores. The regression drew on the whole run's re-checks, which flatters it: a real search has none before 85% of its budget.
Nothing was tuned. The reference is the other two seeds, and 1,500 wider re-checks.

| Seed | The run | On plain screens | On corrected screens |
| --- | --- | --- | --- |
| 1 | 99.6 / 99.2 / 1.9 | 99.9 / 99.7 / 1.7, with 3,584 more re-checks | 99.9 / 99.4 / 1.7, with 1,977 |
| 3 | 98.7 / 99.5 / 1.7 | 99.0 / 100 / 0.3, with 2,325 | 98.8 / 100 / 1.0, with 1,500 |

Each cell is one trial. The corrected ones led to fewer re-checks, but the same run with no new evaluation made 1,557, so that may be chance.

## Why

All 24 wirings that those two runs missed screen on the run's own screen front, or beyond it. So the screen had not hidden them from the search.
Some are twins whose fine step is 2 to 6% shorter than their screen's, with stated errors of 1.3 to 2.6%. Most of the rest were [lost to the re-checks' slack](bugs/settled-front-misses-its-cheap-end.md).

The reference holds few wirings that screen badly, so it would not show a family that every seed's screen underrates. `6k-deep-pipeline` had too few misses to try, and team 03 was not tried.
