# A textbook build whose bound had no family could miss its re-check

Kind: broken promise. Status: fixed.

Found by a second reading of [an earlier fix](unnamed-build-spares-its-family.md), before any release had bounds.

Cause: a wiring that the search had saved as a bound, and that then proved to be a textbook build, counted as unnamed for good. Its screen does name the family.
If another unnamed build dominated it, it was not re-checked, though it led all that the log names. That breaks `baselines`.

Fix: a result that names its family makes the build a named one.

Test: `tests/search/test_recheck.py`.

Cost: none.
