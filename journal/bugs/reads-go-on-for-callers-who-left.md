# A server goes on with reads whose callers have left

Kind: hang. Status: fixed.

Found in traces of [starved clusters](saving-stops-on-starved-machines.md). One request ran for 55 s, long after its caller had given up and asked again.
Such requests took the room in each call to the store, and health checks timed out behind them.

Cause: only evaluations, uploads and exports looked whether their caller was still there.

Fix: every GET and HEAD, but a worker's connection, looks once a second, and ends if its caller has hung up. Its waiting reads of the store go with it, as does a request that it relayed.
A refresh that callers share goes on, so one who asks again gains from it. A request that changes something is not interrupted.

Cost: a timer for each read. A server with a twentieth of a core can still take over 3 s for a health check.

Test: `test_a_read_ends_when_its_caller_has_left` in `tests/service/api/test_failures.py`.
