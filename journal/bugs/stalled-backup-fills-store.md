# A stalled backup made a store that was a fifth full count as full

Kind: hang. Status: fixed.

Found in tests of the operator's tools. It went from 19% to 94% in a minute, and saving stopped.

Cause: The snapshot's stream held a read open in etcd, which then reused no page.

Fix: The copy goes through the calls of a joining node, for which a node holds a read for 2 s at most: see
[backups.md](../backups.md).

Test: `tests/service/node/test_backups.py`.

Cost: A link that is slower than the cluster saves gives no backup, and says so. Nodes of 0.3.0 lack those calls.
