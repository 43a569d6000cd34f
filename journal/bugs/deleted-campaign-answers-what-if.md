# `GET whatif` of a deleted campaign gave 200

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. It did on every server that had seen the campaign.

Cause: Only a cached header was checked.

Fix: The header is read in the same call as the note.

Test: `test_a_refused_delete_changes_nothing_and_an_accepted_one_takes_all` in `tests/service/web/test_families.py`.
