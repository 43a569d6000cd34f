# A link that is followed in an outage never loads

Kind: hang. Status: fixed.

Found in tests of the pages, in a real browser. The page stayed as it was once the node was back.

Cause: The router tried once. Fix: It tries until it succeeds, and the old page goes at once.

The test is in `tests/service/web/test_staleness.py`. It costs nothing.
