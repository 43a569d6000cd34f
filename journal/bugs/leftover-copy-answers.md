# A leftover `max-order-N.zip` answered for another campaign

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. Its bill had the earlier quote's prices, and was 32,000 over the cap at the new ones.

Cause: The digest did not name the campaign.

Fix: It does, and a folder takes only the copies and the `whatif.json` whose IDs are of its own campaign.

Test: `test_a_folder_replaces_no_input_and_takes_no_answer_from_another_run` in `tests/service/web/test_families.py`.
