# The page dropped a pasted mapping's counts

Kind: broken promise. Status: fixed.

Found in tests of clients. A list that had lost a spine was blocked by the pasted `expect`, but scored once its questions were confirmed.

Cause: The form of answers left `expect` out, as the page has two fields for it.

Fix: Given counts are a field among the answers. The two fields still overrule them.

Test: `tests/service/web/test_sheets.py`.

Cost: None.
