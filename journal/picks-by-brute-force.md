# Picks and fronts, held against scoring every wiring

The race and the finalists go by estimates, and four known faults came from where those are blind. We gave every saved wiring of two searches a screen and a fine score, and judged picks by final scores under fresh draws. `experiments/picks_by_brute_force` has the scripts.

- `three-switches` is the 64 GPUs of [the tie that hid the best](bugs/screen-tie-hides-the-best.md), exhausted at 322 wirings.
- `256-hashed` is the benchmark's noisiest campaign, at 2,000 evaluations.

Each is one seed. Nothing here was run at 16,384 GPUs.

## Ties

The race used to close a wiring whose screen tied with a cheaper one of the same tiers. Fronts are of five replays: the whole log, and four random parts of it. The 16 questions have budgets at members of the true front.

| Campaign | Rule | Re-checks for the front | Matched | At a quarter of the tolerances | Fine scores for the questions | Worst regret |
| --- | --- | --- | --- | --- | --- | --- |
| `three-switches` | Ties closed | 62 | 100% | 98.7% | 258 | **4.15%** |
| | Ties open | 64 | 100% | 99.4% | 501 | 0 |
| `256-hashed` | Ties closed | 457 | 99.5% | 95.8% | 479 | 0.11% |
| | Ties open | 458 | 99.6% | 96.3% | 476 | 0.11% |

We expected the rule to have saved far more, since ties were 12 to 24% of the re-checks [when it was made](recheck-policy.md#ties-with-a-cheaper-wiring). That was under a band, which took all wirings near the front. The race spares a near twin by its estimate. A long search has more twins, and may pay more.

Reopening only the twins of leaders was not built. It would have left the front's misses, and been one more mechanism.

The test of [the lone underrated wiring](bugs/fine-front-lacks-screened-wirings.md) failed at a step of 8.8 and passed at 8.805 for the same reason: 8.8 tied with another wiring's screen. We had blamed the estimates.

## Harmless links

`256-hashed` with failover, whose scores do not depend on the rates. The reference gave final scores to the best 250 by fine ones.

| Failures a link a year | GPU price | Regret by the shares | Final scores | Regret now | Final scores now |
| --- | --- | --- | --- | --- | --- |
| 0.0068, the default | 30,000 | 0.17% | 16 | 0.17% | 16 |
| 1 | 30,000 | 0.12% | 16 | 0.12% | 16 |
| 5 | 30,000 | 0 | 16 | 0 | 16 |
| 30 | 10,000 | 0.20% | 17 | 0.20% | 116 |
| 30 | 30,000 | 0.03% | 17 | 0.03% | 225 |
| 100 | 10,000 | **3.01%** | 18 | 0 | 297 |
| 100 | 30,000 | **4.78%** | 16 | 0 | 400 |

At 30 the further scores changed nothing, but only just: the 198th by fine scores was charged 7.8% for its links, lost 2.7%, and came second by final scores.
Learning the least harm from the finalists would be cheaper, but the wiring that matters is the one that is unlike them. So [the rule](bugs/harmless-links-go-unseen.md) assumes no harm at all.

The first run showed 1.19% of regret with and without the rule. That was the script reading the planner's own ranking, which [had a stale cache](bugs/supposed-finalists-stay-in-the-cache.md).

## A second final score for tied leaders

On `256-hashed`, each leader within two errors of the pick got a second final score, and the means chose. A third set of draws judged.

| | Worst regret among the tied leaders | Mean | Further final scores |
| --- | --- | --- | --- |
| One final score | 0.11% | 0.010% | 0 |
| The mean of two | 0.11% | 0.011% | 27 |

Seven of the 16 questions had such ties, and their picks' saved errors were 0.12 to 0.45%. The second score changed one pick, for the worse by 0.01%. A saved error also counts short cuts, which a second score repeats.
So it was not built: it needs a second final result for one key in the log, the API and the checkers. [The bug](bugs/noisy-finalists-decide-the-pick.md) stays open.

## Luck in fine scores

A second fine score was tried for the front, and more draws within the one score were kept. [Its page](bugs/luck-pushes-wirings-off-the-front.md) has the figures.
