# In a cluster of five, two nodes alone acknowledged results

Kind: loss. Status: fixed.

Found in tests of nodes. Two nodes went down while they rejoined, and then a third. The other two saved 31 results.

Cause: A rejoining node first had its own member removed, so the voters, and the majority, shrank for as long as it fetched.

Fix: A node keeps its member through recovery: see [the redesign](../keeping-a-member-s-identity.md), which also has the cost.

Test: `tests/service/node/test_outages.py`.
