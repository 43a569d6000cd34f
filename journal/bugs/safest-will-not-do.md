# The safest wiring would not do in a future

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. Where nothing passed the filters, the pick was called safest, with a worst regret of 0.

Cause: Such a future counted against no wiring. A test asserted that, though the manual said otherwise.

Fix: There is then no safest wiring.

Test: `test_a_wiring_that_will_not_do_in_some_future_is_not_the_safest` in `tests/report/test_firmness.py`, and `safest` in `validation/history`.
