# A worker can end another worker's task, or answer for it

Kind: security. Status: fixed.

Found while narrowing [what a worker's token can do](worker-token-reads-and-writes-all.md), and shown in the simulation. Leases are numbered in order. A worker that reported
another's lease had that wiring dropped as over a limit, or had a user's evaluation answered with another wiring's result.

Cause: Servers looked a lease up by its name alone.

Fix: Only the worker that was given a lease can renew it or report it.

Test: `tests/service/core/test_workers_rights.py`.

Cost: None.
