# A campaign whose limits nothing meets says only "0 of 600" for minutes

Kind: broken promise. Status: fixed.

Found in tests of the pages, in a real browser, with a `max_cost` that no wiring met.

Cause: the search named the broken limits only once it had given up, and a running campaign's status dropped its message.
Fix: it names them after 100 refusals with nothing saved, and the status shows that.

The test is in `tests/search/test_explorer.py`. It costs nothing.
