# One team's filters are there for the next

Kind: wrong answer. Status: fixed.

Found in tests of the pages, in a real browser. A budget survived signing out and in.

Cause: It was kept in the tab's history. Fix: What is kept belongs to one sign-in.

The test is in `tests/service/web/test_staleness.py`. It costs nothing.
