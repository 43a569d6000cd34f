# From an old copy of the operator's folder, `cluster add` made two nodes that evicted each other

Kind: hang. Status: fixed.

Found in tests of nodes. They removed each other 33 times in 45 s.

Cause: The name came from the folder, and a node removed any member of its own name.

Fix: Commands take the nodes from the cluster, which gives out each name once. No node removes a voter to rejoin.

Test: `tests/service/node/test_members.py`.
