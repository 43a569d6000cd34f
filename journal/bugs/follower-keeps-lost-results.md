# After `cluster trust` of an old disk, a returning node served a store of its own

Kind: wrong answer. Status: fixed.

Found in tests of nodes. It served a lost campaign, and 404 for three new ones, for good.

Cause: Both histories used the same term, so their logs seemed to match.

Fix: `trust` raises the term, and the store records where the history went on. A node that starts with later commits keeps them
and stays out. The cost is that even a proven node asks its peers before it starts, for up to 2 s if they are silent. See [the
redesign](../keeping-a-member-s-identity.md).

Test: `tests/service/node/test_outages.py`.
