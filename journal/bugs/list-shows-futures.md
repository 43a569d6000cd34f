# Futures were listed as a team's campaigns

Kind: a broken promise. Status: fixed.

Found by a model acting as a tester of 0.8.0. A program of 0.7.0 that deletes all that is listed failed five times in six.

Cause: The list had every header.

Fix: They are listed only on request.

Test: `test_a_refused_delete_changes_nothing_and_an_accepted_one_takes_all` in `tests/service/web/test_families.py`, and `families` in `validation/history`.

Cost: A program that looks for them in the list must now ask with `--futures`.
