# One failed read condemns a sound store for good

Kind: loss. Status: fixed.

A lead from tests of the nodes, from reading, and shown by failing one read of a real node's store. The file `damaged` was written, and a lone node never starts on such a store again.

Cause: A thorough look took any error for damage, also one that says nothing of the bytes, such as `EIO` from a network disk or a lack of file descriptors.

Fix: Only garbled contents are marked on disk. After a failed read the store counts as not whole, and gets a thorough look every 10 s until one passes or the store is replaced.

Cost: A store with a bad sector is read up to that sector every 10 s, between the rounds of its node's fetch.

Test: `test_a_read_that_fails_for_a_while_does_not_condemn_a_store` in `tests/service/node/test_own_records.py`.
