# Without a GPU price, the pick is dearer, slower and stops the job too

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. It was up to 67% dearer than rail-only, and 7% slower.

Cause: The knee gave weight to negative resilience. Fix: Resilience counts only where a job survives. See [one
recommendation](../one-recommendation.md).

The test is in `tests/report/test_pick.py` and `tests/report/test_claims.py`. Cost: The knee of a stored campaign can move.
