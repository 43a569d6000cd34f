# A cancelled campaign cannot be finished on a smaller budget

Kind: broken promise. Status: fixed.

Found in tests of the pages, in a real browser. There was no way to get its re-checked front but to spend the whole budget.

Cause: `extend` refused any smaller total. Fix: A cancelled or failed campaign takes any total from what it has spent.

The test is in `tests/service/web/test_staleness.py`. It costs nothing.
