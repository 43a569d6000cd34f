# An unchecked list takes a searched wiring's praise

Kind: wrong answer. Status: fixed.

Found by scoring, with no counts, a list that equals the pick. The verdicts read `Recommended: 70460925 (yours: v1.csv; counts not checked)` and "Nothing found so far beats it".
A list that has lost its spines easily equals a textbook build.

Cause: The wiring stands on its own, rightly, but verdicts called it by the proposal's name.

Fix: Verdicts name such a wiring without its proposals, and the proposal gets the note on counts. Ruling the wiring out would let any upload veto the pick.

Test: `test_praise_of_a_searched_wiring_does_not_pass_to_an_unchecked_list_that_equals_it` in `tests/report/test_pick.py`.
