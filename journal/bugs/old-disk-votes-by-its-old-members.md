# A node on an old disk voted by the members on that disk

Kind: loss. Status: fixed.

Found in tests of nodes. It had been shown newer ones, elected itself alone, and lacked 31 of 63 results.

Cause: The supervisor counted the newest remembered voters, but started etcd on the old log, and etcd counted those in that.

Fix: A held node starts only on the newest log, so both count the same voters. See [the
redesign](../keeping-a-member-s-identity.md).

Test: `tests/service/node/test_decide.py`, the model of one node that grows.
