# A loss of power just after a promotion left the nodes waiting for ever

Kind: hang. Status: fixed.

Found in tests of nodes. All four ran on sound disks.

Cause: A bare majority of the three remembered voters started, and etcd needed three of four.

Fix: The voters are read from the newest log, and all start on it. See [the redesign](../keeping-a-member-s-identity.md).

Test: `tests/service/node/test_outages.py`, and the model.
