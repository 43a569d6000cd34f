# After `cluster trust` of an old disk, a client's front kept results that were not saved

Kind: wrong answer. Status: fixed.

Found in tests of nodes. 17 of its 19 members were not.

Cause: Positions were given out again, so the client's lost position was accepted.

Fix: `trust` begins an era, with a jump. The cost is a restart of the servers. See [the
redesign](../keeping-a-member-s-identity.md).

Test: `tests/service/node/test_outages.py`.
