# A lone node believes a key that changes between a crash and its next start, if it was written just before

Kind: wrong answer. Status: fixed.

What is left of [the bug of a lone node's keys](lone-node-misses-a-changed-position.md). A key that was written in the last 0.5 s before a crash is on no note. If a bit of it changes
before the next start, etcd builds its index from the changed key, so neither the notes nor the index show it. Batches and tokens have a checksum of their key.

Fix: 0.5.0 matched the later entries with the log's writes by their order, size and value. Of 145 changed keys on real nodes under load, it put back 134 and left 11,
since the log does not say which commits were refused. Now the node [replays the log](../closing-the-last-losses.md) from its last note, guards included, which gives each entry byte for byte.

Cost: The notes are synced, twice a second. Where they or the log are lost, the node waits for `cluster trust`. A disk that an older release ran last starts unchecked in that case, as it did then.

Test: `tests/service/node/test_last_keys.py` and `test_lone_keys.py`.
