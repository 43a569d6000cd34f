# A saved wiring trains for less than the pick

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. The pick had the least training cost by its own words, beside a textbook design with 1%
less.

Cause: Only the front's members were weighed, and lost time is no objective of it. Fix: Every fine result is weighed. See [one
recommendation](../one-recommendation.md).

The test is in `tests/report/test_pick.py` and `tests/report/test_claims.py`. Cost: One reading of the log.
