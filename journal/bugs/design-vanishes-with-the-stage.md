# An open design vanishes when the stage is switched

Kind: broken promise. Status: fixed.

Found in tests of the pages, in a real browser. It closed with no word if the other stage lacked it.

Cause: Only that stage's marks can be opened. Fix: The page says why, and opens it again on the way back. A verdict stays, by the
scores that it has.

The test is in `tests/service/web/test_staleness.py`. It costs nothing.
