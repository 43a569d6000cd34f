# The fine front lacks wirings that were screened but never re-checked

Kind: wrong answer. Status: fixed as far as a sample can, and beyond that a limit.

Found by the project's own journal: [ties](../recheck-policy.md#ties-with-a-cheaper-wiring), and wirings [beyond the band](../recheck-waves.md#what-is-left).

Cause: Any wiring that tied on the screen with a cheaper one was left out, however unlike they were. And a wiring is re-checked only if a guess from its like says that it may matter.

Fix, for ties: At first a tie was left out only if the cheaper wiring had the same tiers. That still [hid wirings](screen-tie-hides-the-best.md), among them the lone one of this page's test, and none is left out now.
Against [the fine scores of every wiring](../picks-by-brute-force.md#ties) of two searches, the re-checks then matched 100% and 99.6%, and no pick of 32 lost over 0.11%.

Fix, for the band: We scored every wiring of two small searches at both stages. At 64 GPUs the band lost nothing. At 256 it matched 98.3% of the true front, and 91% near the
fastest at a quarter of the tolerances. Errors that come from a few like re-checks were too small, so under 1,000 re-checks they are now widened, to at most twice. That gives
[99.1% and 98%](../../docs/search.md#the-re-check) on the search that it was tuned on. Over seven parts of that search, the means rose from 98.6% and 94.8% to 99.4% and 99.0%.

Wrong guesses: that the price of a wave, the rule for ties or the quick first filter lost them. Dropping any of those gained at most 0.1 points of the front.

Fix, for picks: A question no longer takes the fine front as it is. It [re-checks every screen](../challengers.md) that could win by the largest gap that the campaign has seen,
and that found team 02's best buys, which ranked 171st to 330th on the screen.

Fix, for lone designs near the fastest: The band now [weighs a miss by what a buyer would overpay](../weighing-overpay.md). Replays of teams 06 and 07 rose from 97.5 and 96.9% matched there to 99.0%,
for about 30% more re-checks. Team 06 still overpays by 7.6%, and replays of an older search reach only 98.5 and 95.8%.

Fix, for wirings that no guess favours: [The race](../race.md) samples those behind the screen's front, reads its chances from how often estimates were beaten, and goes on until the expected misses are within the aims.

The limit: A lone wiring that the screen underrates by more than any of its like is never re-checked, such as one there that is 8% faster than its screen.
Only re-checking every wiring rules that out, and on that search a re-check takes about 70 times as long as a screen.

No guess from the screen can rule it out, since such a wiring looks like its neighbours until it is re-checked. Only a bound could, and the screen is no bound on the fine step.
Of that search's 3,000 wirings, one's fine step is 0.82 times its screen's. Even with the final front known, 2,034 could join it if they were 19% faster than their screens,
and 1,277 if they were 8% faster. So a band that is wide enough re-checks most of the search, and still proves nothing.

With bounds, most wirings behind the front have no screen, which took that search from 99.1% matched to 98.6%. [Early waves now screen those that may matter](../budget-of-re-checks.md), which restores it.
Scoring all of it again showed two causes. Most of the worst cases are 10 to 16% too slow in the screen even when packed, and a few had an unlucky drained draw.
The eight worst are all over a third slower than the fastest. Near the fastest, the screen was at most 4.8% too slow there, and 3.0% among 2,351 wirings of team 01. The cure lies in the screen, and not in the choice of re-checks.

## Why the screen was too slow

We gave the screen's staggering the fine stage's own link loads, which tells an error of routing from one of timing. There were three causes.

| Cause | Worst case | Fix |
| --- | --- | --- |
| Flows that had taken parallel links counted as random on the next link, even where all of them must cross it | 18% of a packed step, now 5% | Paths over a leaf's parallel links count as one |
| With one or two hosts out, the one drained draw was mostly luck | 33% of a drained step | Up to four draws, with eight hosts out in all |
| Stages that share a link are charged as if they sent at the same moment | 17% of a step | None |

The table has how much too slow the screen's step is, in percent, on 250 to 768 wirings of a search.

| Campaign | 98th percentile: before, after | The most: before, after | Root mean square of the gap: before, after |
| --- | --- | --- | --- |
| `256-hashed` | 6.2, 4.6 | 17.3, 8.3 | 2.8, 2.5 |
| `288-forwarding` | 8.9, 6.2 | 13.3, 14.0 | 2.8, 2.4 |
| `384-pipelines` | 10.8, 4.6 | 18.7, 11.4 | 3.1, 2.3 |
| `512-experts` | 6.5, 4.8 | 13.8, 10.4 | 2.9, 2.5 |
| `1016-tenants` | 3.7, 3.3 | 6.8, 6.8 | 1.2, 1.2 |
| `1152-racks` | 4.2, 3.3 | 12.4, 12.4 | 2.0, 2.0 |

Forty draws gain at most 0.9 points more at that percentile. At 16,384 GPUs twenty hosts are out, so there is still one draw.

## The third cause has no fix short of the fine stage

Whether two stages' sends meet on a link depends on when each starts, which depends on all the earlier meetings. That is the fine stage's event loop.
We tried the most that loads alone can tell, and three cheaper rules. Each moves the gap, and none narrows it by much. The figures are for `256-hashed`, and then team 01.

| Rule | The gap's range, % | Its standard deviation |
| --- | --- | --- |
| As kept | -10.0 to 8.3, and -17.2 to 1.6 | 2.4 and 3.1 |
| The gather's floor counts all stages. Faster GPUs then lengthened one step by 1.4%. | -9.4 to 8.6, and -16.5 to 3.1 | 2.4 and 2.9 |
| That, and every stage's sends are routed alone too | -9.5 to 7.1, and -16.5 to 3.1 | 2.3 and 2.9 |
| That, and so is every stage's all-reduce, with its own lead | -12.1 to 6.5, and -16.5 to 3.0 | 2.4 and 2.8 |
| The gather's floor, and a lead over the next stage only, on one drained draw | -9.5 to 15.1, and -15.7 to 4.1 | 2.5 and 2.6 |

[Two more rules for sends](../gaps-on-the-fronts.md#teams-06-and-07-sends-of-stages-that-share-links) did no better on the ten teams' fronts.

## What it can cost

We scored every wiring of two searches at both stages, and replayed the re-checks.

| | Wirings | Too slow by at most: all, near the fastest | Front matched: all, near the fastest at a quarter of the tolerances | The true best buy's worst rank on the screen | Regret |
| --- | --- | --- | --- | --- | --- |
| `256-hashed` | 2,566 | 9.9%, 4.8% | 99.5%, 100% | 18th, 0.7% behind at most | 0 |
| `288-forwarding` | 2,500 | 17.3%, 8.7% | 99.4%, 100% | 10th, 0.8% behind at most | 0 |

Best buys are at five GPU prices from 0 to 70,000. With no re-check at all, the screen's own pick would have cost at most 2.6% more.
In whole searches of the ten teams, the screen was at most 7.2% too slow near the fastest on team 07, and 2.3% on the others, among 9,188 re-checked wirings.
The worst case of each of the four teams whose gaps passed 10%, by up to 23%, was at least 1.5 times slower than the fastest.

A pick [once lost 20%](settled-pick-misses-a-saved-wiring.md) in this way. With scouts, it loses over 0.5% only to a wiring that errs by more than any re-checked one. We cannot rule that out.
The front's own losses are [smaller now](../re-checking-to-the-end.md).

Test: `tests/search/test_recheck.py` has one for ties, one for overpay, one that replays that search, and one for a lone wiring. `tests/search/test_race.py` has one in which a tenth of the wirings behind the front are underrated. `tests/simulate/screen/test_too_slow.py` has the first two causes.

Cost: About a quarter more re-checks, on campaigns that make a few hundred. A contender on a small cluster routes three more drained jobs.

A [later change](../finding-families.md#the-re-checks) re-checks more of the slow end, and gains about two points there. Breeding from the fine front was tried there too, and gained nothing.
