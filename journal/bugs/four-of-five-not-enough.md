# After a loss of power, four of five nodes waited for ever

Kind: hang. Status: fixed.

Found in tests of nodes. Two had been rejoining.

Cause: A rejoining node first had its own member removed, so the voters, and the majority, shrank for as long as it fetched. All
three that were left were needed.

Fix: A node keeps its member through recovery: see [the redesign](../keeping-a-member-s-identity.md), which also has the cost.
Since 0.6.0 four rebooted nodes wait for the fifth or for `cluster trust`, as [two of their disks may be old](two-old-disks-outvote-a-late-node.md).

Test: `tests/service/node/test_outages.py`.
