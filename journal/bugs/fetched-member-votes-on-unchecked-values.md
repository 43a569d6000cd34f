# A node that rejoins votes on values that nobody has compared

Kind: broken promise. Status: fixed.

Found in the review of the changed tests, in unreleased code. 0.4.0 compared a learner's hash with a voter's before it voted. With [one identity](../keeping-a-member-s-identity.md)
that went, and a value that had changed on disk was found only once the node served.

Cause: A draft keeps each value whose revision and size are the peer's.

Fix: Before it fetches, the node asks the peer for a checksum of each value that it keeps. Where they differ it asks all peers for the value. One that passes its own checksum wins, then the one
that most nodes hold. So a damaged peer costs the node no good data, and one changed value does not cost it the whole store, as it did in 0.4.0. A peer of 0.4.0 gives no checksums, and
then only each value's own is checked.

Cost: Both nodes read the whole store. With 1 GB, on a machine whose 32 cores had a load of 150 to 200, that took at most 2.7 s of a reboot's 5.5 to 8.7 s.

Test: `tests/service/node/test_fetching.py` and `test_fetching_faults.py`.
