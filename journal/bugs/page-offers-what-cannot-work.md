# A page offers what cannot work

Kind: broken promise. Status: fixed.

Found in tests of the pages, in a real browser. Extending to the same total did nothing in silence, and an archived campaign
offered Score and Extend.

Cause: The page knew neither the budget nor the archiving. Fix: It says that a larger total is needed, and an archived campaign
has a notice in place of the forms.

The test is in `tests/service/web/test_staleness.py`. It costs nothing.
