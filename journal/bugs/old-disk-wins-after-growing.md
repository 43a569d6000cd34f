# After growing from one node to three, one old disk became the cluster's truth

Kind: loss. Status: fixed.

Found in tests of nodes. 32 of 64 results were gone, and the two sound nodes fetched the old store over their own.

Cause: The old disk listed one voter. The others took any working majority for the cluster's.

Fix: A lone node waits for the nodes that its folder names, and no node follows voters that lack its commits or deny its vote. If
nothing on its machine names the others, it does serve alone until one calls it, and then exits. See [the
redesign](../keeping-a-member-s-identity.md).

Test: `tests/service/node/test_outages.py`.
