# `GET pick` got 409 while its campaign was being archived

Kind: broken promise. Status: fixed.

Found in tests of the core, once in a recorded history.

Cause: the status said that the campaign had its log, and the log was read after it had gone.

Fix: the overview is then read again, from what archiving keeps. That covers the pages too.

Test: `tests/service/core/test_picks_while_archiving.py`.
