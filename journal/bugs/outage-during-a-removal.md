# A loss of power just after `cluster remove` left the nodes waiting for ever

Kind: hang. Status: fixed.

Found in tests of nodes. All ran on sound disks.

Cause: Of three remembered voters one stayed out, and etcd needed both of two.

Fix: The voters are read from the newest log, and all start on it. See [the redesign](../keeping-a-member-s-identity.md).

Test: `tests/service/node/test_outages.py`, and the model.
