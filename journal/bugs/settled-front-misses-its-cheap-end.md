# A `settled` front missed the aims at its cheap end

Kind: wrong answer. Status: fixed.

Found with `validation.fronts`. The third seed of `4k-experts` said `settled`, but its fine front matched 98.7% of the reference, where the aim is 99%.

Cause: two slacks added up. Twelve of its 18 misses cost within 1% of each other at the front's cheap end, and were 13 to 33 times slower than the fastest. The cards are most of the cost there, so the front is very steep.
The screen's front matched them all, at 0.4 to 0.75 of a tolerance. But the re-checks had let a wiring stand in for those members that was up to 0.85 of a tolerance dearer still.

Fix: within 5% of the least cost, a stand-in gets as little of the tolerance on cost as it does near the fastest.

Each row carries on the re-checks of that finished run. Triples are as in [the search's entry](../finding-families.md).

| The shares of the tolerances away from the fastest | Fine front | Further re-checks | The limits on re-checks in `test_recheck.py` |
| --- | --- | --- | --- |
| The run itself | 98.7 / 99.5 / 1.7 | | |
| As before: 0.85 | 98.8 / 99.7 / 1.0 | 1,557 | Kept |
| 0.5 | 99.4 / 100 / 0.6 | 2,503 | Broken |
| 0.5 for cost alone | 99.3 / 99.5 / 1.7 | 796 | Broken |
| 0.25 for cost alone | 99.8 / 99.7 / 1.7 | 1,251 | Broken |
| **Chosen:** less for cost near the cheapest | 99.6 / 99.5 / 1.7 | 994 | Kept |

The first seed, which was not used to choose, went from 99.6 to 99.9% matched. It does so with 15,000 more evaluations too.

Test: `test_the_steep_cheap_end_matches_slightly_cheaper_wirings_that_were_never_found` in `tests/search/test_recheck.py`.

Cost: a new whole run of the third seed made 6,042 re-checks in place of 5,864. It has 99.7 / 99.1 / 1.7, and says `settled`.
