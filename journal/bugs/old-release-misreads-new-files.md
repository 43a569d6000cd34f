# 0.6.0 read later folders and archives without their new fields

Kind: wrong answer. Status: fixed.

Found in tests of the fix for [older clients](old-client-fails-sound-campaigns.md). 0.6.0's `shortlist` took a folder of 0.7.0, and called its settled pick
provisional. It drops `needs_second_class` and `searched`, which both decide what may be picked.

Cause: `format.json` still said 2.

Fix: It says 3, so 0.6.0 answers that a later release wrote the files.

Test: `test_0_6_0_refuses_new_files_whose_needs_second_class_and_searched_it_would_drop` in `tests/fixtures/test_old_archives.py`.

Cost: 0.6.0 cannot read new files. 0.5.0 knows no `format.json`, and calls the files of both later releases damaged. Only files without the newer fields could avoid that.
