# In a store that refuses all writes and has no spare key left, a deletion's space comes free only with the next deletion

Kind: broken promise. Status: open.

Found by the project's own journal. etcd 3.4 must not be compacted at its newest revision, and only a deletion makes a newer one,
so `service/node/compaction.py` keeps 128 keys to delete.

Half of it is mended: a store that was at its quota under 0.3.0 is below etcd's limit, which now lies beyond the quota, so it
takes writes and gets its spare keys. That was not run on a store of 0.3.0. What is left takes 128 deletions while full disks stop
all writes. Any stock of keys runs out, and lifting the alarm to restock would let results through to a full disk, so neither was
done.

Test: `tests/service/node/test_upkeep.py`, expected to fail.
