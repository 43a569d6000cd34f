# A revised file inherits answers that nobody gave

Kind: wrong answer. Status: fixed.

Found by importing a rail-optimized sheet, and then a revision with two leaves to a host. Alone, the revision is asked for the order of its NICs. As a revision it was not.

Cause: A draft writes down `hosts`, `nics` and `gbps` even where it needs no question, and they then counted as answers. Counts cannot check any of the three.

Fix: A revision is also read without those three, and what that asks about them stands above the earlier answers.

Test: `test_a_revision_is_asked_what_the_first_file_settled_unasked` in `tests/importing/test_mappings.py`.
