# A new quote of a campaign with over 12,500 users' results stays queued

Kind: hang. Status: fixed.

Found in tests of assumptions. Its owner failed 158 times with "a transaction holds at most 1048576 bytes".

Cause: The campaign's notes listed every user's result.

Fix: They list none. The first phase reads what is users' own from the earlier log and its marks, and copies long cable
lists as it meets them.

Test: `tests/service/core/test_own_in_a_new_quote.py`.

Cost: None measured.
