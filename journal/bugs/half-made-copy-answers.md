# A half-made capped copy settled a wrong pick

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. The copy was cancelled, its campaign archived, and the copy then resumed. It reused 0 of 805 results, and its settled pick trained for 5.5% more.

Cause: Any copy that was `done` answered.

Fix: A future answers only if it took over all that it was to. One that was cut short is made again, or, if its campaign is archived, leaves the pick provisional.

Test: `test_a_half_made_copy_never_answers` in `tests/service/web/test_families.py`.
