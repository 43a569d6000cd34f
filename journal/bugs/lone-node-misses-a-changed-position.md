# A lone node gave a changed position or key as if it were right

Kind: wrong answer. Status: fixed.

Found by the author of the comparison of stores. On a cluster of one node, one changed bit in the file turned position 2
into 18, and a header's key into another campaign's, with no error.

Cause: A position is etcd's own revision, which is not known when a value's checksum is made. Only batches and tokens have a
checksum of their key. With several nodes the copies are compared, but a lone node has none.

Fix: A batch is written once, so etcd's record holds its revision twice, and each read compares the two. A repacked batch has its positions under its own checksum.
So no result is given at a changed position: its campaign fails instead, as for any other damage.

A lone node also notes each new entry's key and revisions in a file of its own, with a checksum of the whole entry (`service/node/scrub/lone_keys.py`). Before its member starts, it puts back
those that have changed. It also looks while it serves, and restarts its member to mend one. [Until it has looked, reads that meet the key are refused](lone-node-gives-a-changed-key-for-a-while.md).

Wrong guess: that the key could go into a field that 0.4.0 ignores. That release guards headers and heads by encoding them again, so no commit of its own would hold.

Cost: A lone node reads each new entry once more. It goes over the keys of its file at each start, and for 2% of the time at most. On the first start after an upgrade or a restore, it reads the whole file.

Test: `tests/service/node/test_lone_keys.py` and `tests/store/test_damaged_member.py`.
