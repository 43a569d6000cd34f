# The search misses good wirings, and can call such a front `settled`

Kind: wrong answer. Status: open.

Found by the project's own [journal](../missed-families.md). Every seed missed a tier folded by six on one campaign, and a plain two-tier fabric on another.
Eight of 39 runs that missed an aim said `settled`.

Cause: Regular wirings were drawn at random, with folds that were powers of two. The verdict read only the search's own history, which cannot show what was never tried.

Fix, in part: Folds come from the cluster's divisors too. Plain wirings are [listed](../../docs/search.md#the-list-and-the-neighbours), and then the neighbours of a cover of the front.
They get a third of the budget, and no campaign is `settled` until both are done. Nothing was tuned: these are the first settings.

Test: `tests/search/test_survey.py` and `test_coverage.py`. The genomes that were missed were not recorded, so the tests ask for their kinds. One test is expected to
fail: an irregular wiring that is far from the front is still left to chance.

Cost: A new breeder proposes again whatever on the list was not saved, which takes workers' time but no budget.
