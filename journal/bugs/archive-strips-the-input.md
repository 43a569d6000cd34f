# Archiving a campaign of 0.8.0 dropped fields from its input

Kind: a loss. Status: fixed.

Found by a model acting as a tester of the upgrade to 0.9.0. The archive of such a campaign had no `ownership`, and passed its own audit.

Cause: A simulator that the table of formats did not know was taken for the oldest, whose release would refuse those fields.

Fix: Only the listed simulators drop fields. The input is also read back and compared before anything is dropped.

Test: `test_an_old_campaigns_files_stay_open_to_the_release_that_can_rescore_it` in `tests/fixtures/test_old_archives.py`.
