# A result with only the documented fields breaks the page and the report

Kind: crash. Status: fixed.

Found in the project's own journal and documents. A finalist without `switches` made the page answer 500 for good.

Cause: A template formatted the missing count. Missing power was shown as 0 W. Fix: What is missing is left out or shown as n/a,
and unknown power passes no power filter.

The test is in `tests/report/test_pick.py`. It costs nothing.
