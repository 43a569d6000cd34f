# The first node of a grown cluster founded it afresh, and the others wiped their stores

Kind: loss. Status: fixed.

Found in tests of nodes. All 64 results were gone.

Cause: A seed was enough to found, and the others took any working majority for the cluster's.

Fix: A machine that has served keeps `members.json`, and never founds again. On a new machine the seed still founds a cluster of
one, but the others keep their data, and it exits when one of them calls. What it acknowledged before that is only in its own
folder. See [the redesign](../keeping-a-member-s-identity.md).

Test: `tests/service/node/test_outages.py`.
