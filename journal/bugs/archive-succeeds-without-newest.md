# `archive` reported success though its file lacked the newest results

Kind: loss. Status: fixed.

Found in tests of the operator's tools. Another user archived the campaign first, and the file had 268 of 271.

Cause: An archived campaign counted as success before the positions were compared.

Fix: They are compared in either case. The client also refuses a download whose status counts other results than its fronts.

Test: `tests/service/core/test_campaigns.py`.

Cost: None.
