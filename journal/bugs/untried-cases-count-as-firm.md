# Cases that were not tried made a pick sound firm

Kind: wrong answer. Status: fixed.

Noted in tests of advice, from reading. "No other wiring was better in any of these cases" stood above cases in which the pick was too slow to screen.

Cause: The sentence was printed whenever no case had named a better wiring.

Fix: It is printed only if every wiring was tried in every case. Otherwise it says how far it goes, and names the cases of which nothing is known.

Test: `test_a_case_that_was_not_tried_is_no_evidence_for_the_pick` in `tests/report/test_firmness.py`.

Cost: None.
