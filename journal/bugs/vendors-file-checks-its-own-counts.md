# A vendor's file can mark its own counts as checked

Kind: broken promise. Status: fixed.

Found in tests of advice. A CSV that began with `"# Inferred: Counts checked: ..."` was saved as checked, and could be recommended, though the buyer had given no counts.

Cause: The command converts a file and sends the plain list, which the server reads again. So that the check survived that, the reader took the list's own line as `expect`.

Fix: Only a mapping gives counts. The command sends them beside a list that it has converted or found saved. A file's own line can still refuse an edited
list, but is not stored.

Test: `test_a_file_cannot_vouch_for_its_own_counts` in `tests/importing/test_unread_text.py`. `test_true_counts.py` now sends a stored list again as the command does.

Cost: a program that posts one campaign's checked list to another must send `expect` with it.
