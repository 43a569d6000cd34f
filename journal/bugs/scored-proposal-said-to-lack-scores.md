# A proposal that has both stages' scores is said to have only one's

Kind: wrong answer. Status: fixed.

Found in tests of the new advice. A vendor's list was screened while a search ran, and the search later re-checked that wiring. Once the
campaign was archived, `shortlist` said "It has only screen scores", and advised scoring it, which an archived campaign refuses. On a campaign of
50,000 screens, a searched wiring that was scored with `--stage fine` had "only fine scores".

Cause: A search's result that is off the front is seen only where the whole log is read, and the sentence took it to be absent. Fix: Only then
does it say so. Otherwise it says which scores are known here, and for an archived campaign points to the archive's file. The other scores are
still not looked up.

The test is in `tests/report/test_verdicts.py`. It has no cost.
