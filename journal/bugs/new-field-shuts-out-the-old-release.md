# A new field shut 0.6.0 out of its own campaign's files

Kind: broken promise. Status: fixed.

Found by CI, and caused by [the rate for attention](long-sequences-come-out-too-fast.md). A campaign that 0.6.0 scored was written in that release's format, but with `attention_tflops`, which that release does not know. Only that release can rescore it.

Cause: The campaign was written with every field of today's.

Fix: The earlier format leaves the field out. Reading states it again.

Test: `test_an_old_campaigns_files_stay_open_to_the_release_that_can_rescore_it` in `tests/fixtures/test_old_archives.py`.

Cost: None.
