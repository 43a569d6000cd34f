# After an ordinary rejoin, one old disk became the cluster's truth

Kind: loss. Status: fixed.

Found in tests of nodes. 30 of 62 acknowledged results were gone.

Cause: A rejoining node first had its own member removed, so the voters, and the majority, shrank for as long as it fetched. A
node that remembered those two voters started without comparing logs.

Fix: A node keeps its member through recovery: see [the redesign](../keeping-a-member-s-identity.md), which also has the cost. The
voters are read from the newest log.

Test: `tests/service/node/test_outages.py`.
