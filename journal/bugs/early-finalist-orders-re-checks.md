# A poor finalist that is scored first calls for thousands of re-checks

Kind: wasted work. Status: fixed.

Found by a model that replayed team 06's log. One plan asked for 2,400 challengers, and the next for none of them.

Cause: A screen is a challenger if it would beat the best finalist [with harmless links](harmless-links-go-unseen.md). Six of 29 final scores were in, and no leader's was among them. So 2,073 screens beat that bar, and what has been asked for is never taken back.

Fix: The bar is at most the best estimate of a re-checked wiring. If that is lower, its wiring is a rival of the finalists and the question is not settled, so the promise is the same.

Test: `test_a_poor_finalist_that_is_scored_first_calls_for_no_rechecks` in `tests/report/test_lucky_finalist.py`.

Cost: None. Replays of team 06 make 3,100 to 3,200 fine scores, where they made 4,900 to 5,300.
