# A backup waits for one slow node, though two sound ones could give it

Kind: hang. Status: fixed.

Found in tests of [the fix that waits for starved peers](starved-peer-never-gives-its-log.md), on three real nodes with 10 MB. strace delayed each read of the first node's store by 0.1 s.
`cluster backup` took 29 s in 0.6.0, and had now not ended after 90 s.

Cause: A backup copies from the first two nodes by name, and turns to another only when one fails. A node that showed that it was still reading no longer failed.

Fix: For a backup, those signs count as silence until the node has failed twice in a row, by when the others have had their turns. The same backup then took 26 s.

Cost: Where a slow node is needed, a backup first spends two tries of 20 s on it.

Not tried: A fetching node still waits for the list of the peer that answered it first, however slowly that reads. Among five nodes, others could give it.

Test: `test_a_backup_waits_for_a_slow_node_only_if_it_needs_it` in `tests/service/node/test_starved_nodes.py`.
