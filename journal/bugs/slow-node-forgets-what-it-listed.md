# A backup that needs a node with a slow disk never ends

Kind: hang. Status: fixed.

A lead from tests of [backups beside a slow node](backup-waits-for-one-slow-node.md). On three real nodes with 10 MB and only their heartbeats as load,
strace delayed each read of two nodes' stores by 8 ms. The backup had all but about 100 values after 166 s, and had not ended after 600 s.

Cause: A node keeps a commit for 2 s from when it begins to list it. Listing took 22 s, so the commit was let go before any value could be asked for.
etcd keeps 10 to 20 s of history, so by then about 100 of the listed heartbeats had always been compacted, and the backup began another round.

Fix: A commit whose listing took over 2 s is kept as long again. The same backup ended after 215 s, on crowded cores: 64 s in looking for quicker nodes, 119 s in reading the values, and one more round.
A fetching node uses the same calls.

Test: `test_a_slow_peer_still_has_what_it_listed_and_then_lets_it_go` in `tests/service/node/test_starved_nodes.py`.

Cost: Such a node's file reuses no page for twice as long at a time. A node that reads more slowly than the cluster saves still gives no backup, and the command says so.
