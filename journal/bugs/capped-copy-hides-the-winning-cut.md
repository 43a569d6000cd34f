# Under a cap, a bid that wins with 2% off was called too slow at any price

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. Its best wiring was just over the cap.

Cause: Cuts were worked out over the copy's wirings and limits alone.

Fix: They take in the campaign's wirings that are over the cap, and go by its own limits. Where a stated limit has left wirings out, the sentence no longer says "at any price".

Test: `test_under_a_cap_a_cut_may_bring_in_a_wiring_that_the_capped_copy_lacks` in `tests/report/test_offers.py`.

Cost: A capped answer reads its campaign's re-checks too.
