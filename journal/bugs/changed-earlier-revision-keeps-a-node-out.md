# A changed revision before the last keeps a lagging node out after an outage

Kind: hang. Status: fixed.

A lead from tests of servers and workers, shown on real nodes. All lost power, and one bit had changed in a recent entry's revision on the node with the newest log.
A node that needed a store found that its two peers differed, and took neither. The others waited for it, so nothing served.

Cause: A stopped node checked only that its last revision followed the one before.

Fix: It checks that all entries since its last compaction are in order. A store that fails is fetched anew.

Cost: None, since those entries were read already. A change in an older entry still shows only by comparison.

Test: `tests/service/node/test_damaged_tables.py`.
