# A filter that cannot be read is ignored

Kind: wrong answer. Status: fixed.

Found in tests of the pages, in a real browser. With `700k USD` as the budget, the pick could cost more.

Cause: It counted as no bound. Fix: It admits nothing, and the page says why.

The test is in `tests/report/test_report.py`. It costs nothing.
