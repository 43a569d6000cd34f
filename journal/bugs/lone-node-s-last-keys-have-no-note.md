# A lone node believes a key that changes between a crash and its next start, if it was written just before

Kind: wrong answer. Status: open.

What is left of [the bug of a lone node's keys](lone-node-misses-a-changed-position.md). A key that was written in the last 0.5 s before a crash is on no note. If a bit of it changes
before the next start, etcd builds its index from the changed key, so neither the notes nor the index show it. Batches and tokens have a checksum of their key.

The log still has the right key. But it does not say which entry made which revision, and many writes have the same value under keys that differ in one bit. A wrong match would damage a sound store, so it was not built.

One fix is left, and has not been tried. If each note also held the store's place in the log, every later entry would have to be a put in the log after that place, and one that is not could be refused.
That would still miss a key that changed into another which the log wrote with the same value.

Test: `tests/service/node/test_lone_keys.py`, expected to fail.
