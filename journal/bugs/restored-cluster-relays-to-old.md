# A restored cluster relayed requests to the old cluster's servers

Kind: loss. Status: fixed.

Found in tests of the operator's tools. It acknowledged three scores that only the old cluster saved, and gave its fronts.

Cause: The backup held the old heartbeats, and a relayed request named no cluster.

Fix: `restore` deletes the heartbeats, and a server refuses a request that is relayed within another cluster.

Test: `tests/service/node/test_backups.py` and `tests/service/api/test_relay.py`.

Cost: One header on each relayed request.
