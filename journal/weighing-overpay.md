# Weighing a re-check by overpay

## The problem

In [the whole job](whole-job-with-bounds.md), teams 06 and 07 had screen fronts that matched 99 to 100% near the fastest, but fine fronts that matched 96%. Team 06 overpaid by 9.7%.
The seed that was cut short does not explain it, since finished seeds missed too.

We looked up the 16 designs that an earlier seed of the two missed, in that seed's log. Twelve had an exact screen and no re-check. The other four may have had bounds, of which the log kept a tenth.

- **The band valued a lone design too little.** A missed design counted as one, whether a buyer would overpay by 1% or by 18%. With 300 members near the fastest, a wiring with no near twin needed a chance of about 45%.
- **Guesses were off by one to six of their errors.** On team 07, rails with about 100 GPUs a leaf are 3 to 4% faster than their screens, and were guessed at 2 to 3%. Final scores confirm those gaps.
- **Some misses are the reference's luck.** The design behind the 9.7% has a resilience of 0.895 at the fine stage, and 0.879 at the final one.

## Options

**Wrong guess:** that the screen's own packed, scattered, drained and failure steps would improve the regression. In five-fold cross-validation on the ten logs, they cut the mean error near the fastest
by 3 and 5% on teams 06 and 07, and by 0 to 18% on the others. Using all re-checks, and not 500, gained 5% on those two. Neither was built.

**Chosen:** near the fastest, a design that a draw leaves unmatched counts as four misses for each 1% of overpay, up to 8%. One that is matched, though not closely, counts as a half where re-checks are dear.

We replayed the waves on recorded searches, with real fine scores for every wiring within 16% of the fastest. Shares are of the thinned front of three other seeds, near the fastest.
A replay has no challengers and a tenth of the bounds, so it makes fewer re-checks than the recorded run did.

| Team, seed | Rule | Re-checks | Bounds screened | Matched | Overpay |
| --- | --- | --- | --- | --- | --- |
| 06, 102 | Before | 985 | 28 | 97.5% | 18.5% |
| | Chosen | 1,317 | 330 | 99.0% | 7.6% |
| 07, 102 | Before | 678 | 68 | 96.9% | 8.7% |
| | Overpay counts up to 4% | 803 | 272 | 99.0% | 2.4% |
| | Chosen | 873 | 267 | 99.0% | 2.4% |
| | **Failed:** a loose match counts as a quarter | 815 | 267 | 97.9% | 3.6% |
| 06, 101 | The recorded run | 1,200 | | 97.5% | 18.5% |
| | Chosen | 1,209 | 432 | 98.5% | 18.5% |
| 07, 101 | Before | 595 | 81 | 94.3% | 3.3% |
| | Chosen | 758 | 304 | 95.8% | 2.4% |

Seed 101 was not used in tuning, and ran an older search. **It still misses the aims**, mostly for designs that its log lacks. Of the known fine front of the wirings in its log, the chosen rule matches 99.5 and 99.4%,
and overpays by 1.0 and 2.4%.

The price is about 30% more re-checks, within the band's unchanged limit of 600 s. The other eight teams were not replayed.
