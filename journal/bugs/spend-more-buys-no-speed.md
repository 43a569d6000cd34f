# "To spend more" offers a wiring that ties in time

Kind: a broken promise. Status: fixed.

Found by a model acting as a tester of 0.8.0, and by a review. The row cost 79.5% more, read "tie" in time, and was less resilient.

Cause: There were two meanings of "faster". The table went by the step, and `Ranking.buys_more` by the useful step, which has what failures lose. The dearer wiring had half the links, and so lost less to flaps.

Fix: `Point.is_faster_than` is the one meaning: a shorter step that is no tie. The row needs that, and a useful step that keeps the gain, or else more resilience. `pick.js` does the same.
The knee still counts what failures lose, as the training cost does, and neither calls that speed.

Test: `test_the_way_to_spend_more_is_no_tie_in_time` in `tests/report/test_equals.py`. Cost: a dearer wiring that only loses less to failures is no longer offered in that row. With a GPU price at which that pays, it is the pick.
