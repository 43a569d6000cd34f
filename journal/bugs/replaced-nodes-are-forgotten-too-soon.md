# Nodes that still vote are out of the operator's reach

Kind: hang. Status: fixed.

Found in tests of the operator's tools, in unreleased code. After `cluster replace n1` and `cluster replace n2`, and before the new nodes were started, n3 was lost.
n1 and n2 served, but `cluster status` said that there was no majority. `backup`, `remove` and the commands of `client.env` failed, and the new nodes never joined, and advised a restore.

In an outage, a node that was being replaced asked for `cluster trust n2`, which said that there was no such node, and `status` did not show it. So it was with a node that an old copy of the folder lacked.
From such a copy, any change also dropped a node from the plan in favour of a successor that the copy knew nothing of.

Cause: A replaced node keeps its vote until its successor has one, but left the plan at once. The plan was the only way to find the cluster.

Fix: The plan keeps such nodes apart, as `replaced`. The operator's commands and new nodes call them too. Clients and workers get their servers last, and only if there are several, since one alone is no majority.
Without a majority among the nodes that it knows, a command asks those which they name. A node counts as replaced only if the folder or the cluster has its successor.

Test: `tests/service/node/test_replaced_nodes.py`.

Cost: One more round of calls when there is no majority. After two replacements at once, `client.env` lists the old servers until the next change of nodes.
