# A new quote's answer waits for a commit for each name

Kind: broken promise. Status: fixed.

Found in tests of clients. With 3,000 names it came after 28 s.

Cause: Each name took two reads and a commit, inside the request.

Fix: The first phase copies the names, 126 a commit.

Test: `tests/service/core/test_own_in_a_new_quote.py`.

Cost: Names arrived a moment after the answer, until [that was mended](queued-quote-shows-no-names.md).
