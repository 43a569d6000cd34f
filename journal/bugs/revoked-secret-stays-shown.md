# A revoked token's secret is still shown

Kind: broken promise. Status: fixed.

Found in tests of the pages, in a real browser. It stayed on the page of tokens.

Cause: Nothing removed it. Fix: It goes once the token is not listed, and the list is kept fresh.

The test is in `tests/service/web/test_staleness.py`. Cost: That page polls.
