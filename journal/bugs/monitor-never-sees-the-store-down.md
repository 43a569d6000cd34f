# A monitor never sees that the store is down

Kind: broken promise. Status: fixed.

Without a majority, `/metrics` answers a `monitor` token with 503. So a scraper that is set up as api.md says never sees
`fabricsearch_store_up 0`, and gets no metric of any server during an outage.

Found in tests of the operator's tools. With two of three nodes killed, the third gave the first admin token its metrics,
and the monitor's token 503.

The cause is `_admit` in `service/api/access.py`, which looks up every created token in the store, also for this route.

The fix: while the store does not answer, `/metrics` accepts a token that the server last saw to be valid. Each server looks again at those twice a second,
so only one that was cut off before a revocation goes on accepting it, and only for metrics. A server that has restarted in the outage knows only the first tokens.

The test is in `tests/cli/test_operator_faults.py`.
