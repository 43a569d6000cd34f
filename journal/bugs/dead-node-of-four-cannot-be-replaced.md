# `cluster replace` refuses a dead node of four

Kind: broken promise. Status: fixed.

Found in tests of the core. Three nodes of four served, and `replace` said that too few would be working, and to start added nodes, of which there were none. `remove` was accepted.

Cause: The three that stay were held against the majority of four, counting a new node that had no vote yet.

Fix: `replace` removes a node by the same rule as `remove`. For three nodes and five, nothing changes.

Cost: None.

Test: `test_a_dead_node_of_four_is_replaced` in `tests/service/node/test_members.py`.
