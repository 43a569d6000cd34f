# In a store that refuses all writes and has no spare key left, a deletion's space comes free only with the next deletion

Kind: broken promise. Status: fixed.

Found by the project's own journal. etcd 3.4 must not be compacted at its newest revision, and only a deletion makes a newer one,
so `service/node/supervise/compaction.py` keeps spare keys to delete. There were 128, which as many deletions under a standing alarm used up.

We first thought that any stock runs out. But a full store takes no new campaign or token, so users can delete only what is there. The
stock is 128, and three more for each campaign and token, topped up every 10 s. Lifting the alarm to restock would let results through to a
full disk, so that was not done.

A store that was at its quota under 0.3.0 is below etcd's limit, which lies beyond the quota, so it takes writes and gets its spare keys.
That was not run on a store of 0.3.0. One whose disks are full at the upgrade keeps the stock that it had until there is room. If that runs out,
each deletion still frees the one before, and the node logs it.

Cost: three counting reads on each node every 10 s, and about 1,000 empty keys for 280 campaigns.

Test: `tests/service/node/test_upkeep.py` makes 141 deletions in a full store. It replaces a test that removed the spare keys by hand,
which no command does, and which would still fail.
