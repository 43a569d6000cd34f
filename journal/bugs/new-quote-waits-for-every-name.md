# A new quote's answer waits for a commit for each name

Kind: broken promise. Status: fixed.

Found by the tester of clients. With 3,000 names it came after 28 s.

Cause: Each name took two reads and a commit, inside the request.

Fix: The first phase copies the names, 127 a commit.

Test: `tests/service/core/test_own_in_a_new_quote.py`.

Cost: Names arrive a moment after the answer, as the results do.
