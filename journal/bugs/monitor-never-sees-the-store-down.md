# A monitor never sees that the store is down

Kind: broken promise. Status: open.

Without a majority, `/metrics` answers a `monitor` token with 503. So a scraper that is set up as api.md says never sees
`fabricsearch_store_up 0`, and gets no metric of any server during an outage.

Found by the tester of the operator's tools. With two of three nodes killed, the third gave the first admin token its metrics,
and the monitor's token 503.

The cause is `_admit` in `service/api/access.py`, which looks up every created token in the store, also for this route.

The test is in `tests/cli/test_operator_faults.py`.
