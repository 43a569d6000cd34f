# `To spend more` buys nothing

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. It offered a wiring at three times the price that was slower and still cut GPUs off.

Cause: It was the best of all dearer members. Fix: It must be faster or safer, and no other may be better on every count. See [one
recommendation](../one-recommendation.md).

The test is in `tests/report/test_pick.py` and `tests/report/test_claims.py`. Cost: The row can be absent.
