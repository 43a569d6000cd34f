# A removed node's folder still holds the first tokens

Kind: security. Status: open.

Found by the author of [the withdrawal of keys](node-key-never-withdrawn.md). Every node's folder holds the plan, with the first admin and worker tokens. They work until the operator revokes them.
A removal cannot do that by itself, since clients and workers use those very tokens. Leaving them out of the folder needs a format that 0.4.0 cannot read, and would not help a cluster that exists.

The key itself still works in these cases:

- On a connection to etcd that was open before the removal, until that member restarts. etcd looks at the list only in a handshake.
- At a node that was away, until it serves again, and at one that still runs 0.4.0.
- If the node last ran 0.4.0, and the operator's folder no longer has that certificate. Its serial number is then on no record.

Only the first of those has a fix left: restarting the members in turn after each removal. It has not been tried, and gains little while the same folder holds an admin token.

The test is `test_a_nodes_folder_holds_no_token_that_outlasts_its_removal` in `tests/cli/test_node_keys.py`, expected to fail.
