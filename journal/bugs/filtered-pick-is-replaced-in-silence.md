# An opened pick under a filter is replaced with no notice

Kind: wrong answer. Status: fixed.

Found in tests of the pages, in a real browser. The search found a better one, and the open design said nothing.

Cause: Only the unfiltered pick was watched. Fix: The pick within the filters is.

The test is in `tests/report/test_report.py`. It costs nothing.
