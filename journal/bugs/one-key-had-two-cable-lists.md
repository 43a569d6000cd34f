# Scoring a vendor's list renamed every device in a saved order's cable list

Kind: a broken promise. Status: fixed.

A model acting as a tester exported a searched wiring, and then scored a vendor's list of the same wiring at the final stage. All 256 rows of the next export had the vendor's names, while the API still gave the old ones, unless it was asked for `stage=final`.

Cause: Each stage's result keeps the design of whoever asked for it. The command took the latest stage, and the API the one that was asked for.

Fix: `with_its_design` gives a key one design: its order's, or else its first result's. Commands, the client and the API use it for exports, bills, explanations and outages, and an order that is asked for is saved with it. Results stay as they were saved, so logs of 0.8.0 get the same rule.

Test: `test_a_list_that_is_scored_at_a_later_stage_renames_nothing_in_its_keys_files` in `tests/service/api/test_stored_scores.py`.
Cost: one read of the proposals for each such request, and a few look-ups if the key is among them.
