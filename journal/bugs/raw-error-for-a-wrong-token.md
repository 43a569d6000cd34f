# A wrong or odd token gets a raw error

Kind: broken promise. Status: fixed.

Found in tests of the pages, in a real browser. The browser's own complaint about headers was shown.

Cause: The token was sent unchecked. Fix: It is checked, and both cases get one plain sentence.

The test is in `tests/service/web/test_staleness.py`. It costs nothing.
