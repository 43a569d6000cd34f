# A new quote takes minutes if the earlier campaign has thousands of names

Kind: broken promise. Status: fixed.

Found in tests of workers. With 4,000 names it took 158 s, since each retry began again.

Cause: Each name took two reads and a commit, inside the request.

Fix: The first phase copies the names, 126 a commit.

Test: `tests/service/core/test_own_in_a_new_quote.py`.

Cost: Names arrived a moment after the answer, until [that was mended](queued-quote-shows-no-names.md).
