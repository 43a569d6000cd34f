# After `cluster replace` during a rejoin, one node of three acknowledged results alone

Kind: loss. Status: fixed.

Found in tests of nodes. 29 results were on one disk.

Cause: A rejoining node first had its own member removed, so the voters, and the majority, shrank for as long as it fetched. The
command counted the voters that were left.

Fix: A node keeps its member through recovery: see [the redesign](../keeping-a-member-s-identity.md), which also has the cost. A
removal is refused if the majority would be smaller than that of the planned nodes.

Test: `tests/service/node/test_members.py`.
