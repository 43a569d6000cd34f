# A losing offer's cut weighed only the wirings that had been re-checked

Kind: wrong answer. Status: fixed.

Found after [an earlier fix](losing-offer-won-at-a-smaller-cut.md). An offer's fast wiring was over `--max-cost`, so no question had it re-checked. The offer was "too slow to win at any price", and won with 10% off.

Cause: each offer's challengers were chosen at today's prices and within today's budget.

Fix: a share off an offer's prices ranks its wirings as dearer GPUs and a larger budget would. So a pick is settled only once each loser's challengers under that question are re-checked too.
That may lower the cut, and the next round goes by the new one. An offer with no winning cut is taken to be nearly free, and its 12 to 60 fastest are re-checked.
The cut is then as sure as a pick is: it goes by the errors of the screen that have been seen. Wirings over `limits.max_cost` were never scored, as the notes say.

Test: `test_a_cut_weighs_a_wiring_that_only_the_cut_brings_within_the_budget` in `tests/report/test_offers.py`.

Cost: more re-checks for each losing offer.
