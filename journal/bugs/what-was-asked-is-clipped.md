# The last column of What was asked is clipped

Kind: wrong answer. Status: fixed.

Found in tests of the pages, in a real browser. At 1,280 pixels, 256 read as 25.

Cause: The table had half a row, and scrolled with no sign. Fix: It has the whole row.

The test is in `tests/report/test_report.py`. It costs nothing.
