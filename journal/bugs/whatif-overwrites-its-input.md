# `whatif` wrote its answer over the user's own future

Kind: a loss. Status: fixed.

Found by a model acting as a tester of 0.8.0. The future was `whatif.json` in the run's folder.

Cause: Only `run` checked its inputs against the files that it writes.

Fix: Every command that reopens a folder does. `whatif` also refuses to replace a `whatif.json` that is no answer, and an edited `campaign.json` that it was given. A capped copy's archive replaces only itself, and takes its ID as its name if the usual one is taken.

Test: `test_a_folder_replaces_no_input_and_takes_no_answer_from_another_run` in `tests/service/web/test_families.py`.
