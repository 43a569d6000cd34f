# The fine front lacks wirings that were screened but never re-checked

Kind: wrong answer. Status: open.

Found by the project's own journal: [ties](../recheck-policy.md#ties-with-a-cheaper-wiring), and wirings [beyond the band](../recheck-waves.md#what-is-left).

Cause: Any wiring that tied on the screen with a cheaper one was left out, however unlike they were. And a wiring is re-checked only if a guess from its like says that it may matter.

Fix, for ties: A tie is left out only if the cheaper wiring has the same tiers, so that only idle side links tell them apart.

Fix, for the band: We scored every wiring of two small searches at both stages. At 64 GPUs the band lost nothing. At 256 it matched 98.3% of the true front, and 91% near the
fastest at a quarter of the tolerances. Errors that come from a few like re-checks were too small, so under 1,000 re-checks they are now widened, to at most twice. That gives
[99.1% and 98%](../../docs/search.md#the-re-check) on the search that it was tuned on. Over seven parts of that search, the means rose from 98.6% and 94.8% to 99.4% and 99.0%.

Wrong guesses: that the price of a wave, the rule for ties or the quick first filter lost them. Dropping any of those gained at most 0.1 points of the front.

Fix, for picks: A question no longer takes the fine front as it is. It [re-checks every screen](../challengers.md) that could win by the largest gap that the campaign has seen,
and that found team 02's best buys, which ranked 171st to 330th on the screen.

Open, for the front and for a gap larger than any seen: A lone wiring that the screen underrates by more than any of its like is never re-checked, such as one there that is 8% faster than its screen.
Only re-checking every wiring rules that out, and on that search a re-check takes about 70 times as long as a screen.

No guess from the screen can rule it out, since such a wiring looks like its neighbours until it is re-checked. Only a bound could, and the screen is no bound on the fine step.
Of that search's 3,000 wirings, one's fine step is 0.82 times its screen's. Even with the final front known, 2,034 could join it if they were 19% faster than their screens,
and 1,277 if they were 8% faster. So a band that is wide enough re-checks most of the search, and still proves nothing.

With bounds, most wirings behind the front have no screen, which took that search from 99.1% matched to 98.6%. [Early waves now screen those that may matter](../budget-of-re-checks.md), which restores it.
Scoring all of it again showed two causes. Most of the worst cases are 10 to 16% too slow in the screen even when packed, and a few had an unlucky drained draw.
The eight worst are all over a third slower than the fastest. Near the fastest, the screen was at most 4.8% too slow there, and 3.0% among 2,351 wirings of team 01. The cure lies in the screen, and not in the choice of re-checks.

Test: `tests/search/test_recheck.py` has one for ties, one that replays that search, and one that is expected to fail.

Cost: About a quarter more re-checks, on campaigns that make a few hundred.
