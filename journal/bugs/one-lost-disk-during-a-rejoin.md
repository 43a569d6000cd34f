# One lost disk during another node's rejoin took the cluster down for good

Kind: hang. Status: fixed.

Found in tests of nodes. The third node had every result.

Cause: A rejoining node first had its own member removed, so the voters, and the majority, shrank for as long as it fetched.

Fix: A node keeps its member through recovery: see [the redesign](../keeping-a-member-s-identity.md), which also has the cost. Its
log stays while it fetches, and stopped nodes give their data.

Test: `tests/service/node/test_outages.py`.
