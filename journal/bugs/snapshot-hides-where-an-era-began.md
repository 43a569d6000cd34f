# After a wrong `trust`, a snapshot let the only holder of the last writes drop them

Kind: loss. Status: fixed.

Found by CI, where [an expected failure](unsaved-write-keeps-a-node-out.md) passed once. A node that should have stayed out had rejoined. A check had seen that once before, and could not say why.

Cause: An era's record says up to where it shares the old log. The first node to serve read that from its own log, after its newest snapshot. If etcd had just taken one in the new era, the node recorded its present position in its place.
That is some entries too far, so a returning node took its last writes for shared ones, and fetched over them. Real nodes take a snapshot every 10,000 entries, and those of the tests every 40.

A first fix read the log from the last snapshot before the era, and still used the present position if the log no longer reached back to that snapshot. We guessed that this took 64 MB within the era, but the fix's tests showed that what counts is written before it.
etcd keeps two old log files. With 140 MB before the era, a snapshot 31 entries into it, and a kill before the record, the era was recorded 38 entries late and the holder dropped a confirmed token.

Fix: The start is read from all of the log's files, with no regard to snapshots. If they lack it, as a fetched log may, the record says that it is unknown, and no earlier node [has its proof](../proof-before-a-fetch.md).

Test: the fourth case of `test_a_wrong_trust_that_loses_only_the_last_write_deletes_no_copy` in `tests/service/node/test_last_writes.py` forces the snapshot. The fifth hides the older log. `test_kept_copies.py` has 300 random logs with snapshots and purged files. That this is what CI met is inferred, since its logs do not show snapshots.

Cost: a longer read of the log, once for each era. After an unknown start, every node that was away stays out until it is emptied.
