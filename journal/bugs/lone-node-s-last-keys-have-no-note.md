# A lone node believes a key that changes between a crash and its next start, if it was written just before

Kind: wrong answer. Status: open.

What is left of [the bug of a lone node's keys](lone-node-misses-a-changed-position.md). A key that was written in the last 0.5 s before a crash is on no note. If a bit of it changes
before the next start, etcd builds its index from the changed key, so neither the notes nor the index show it. Batches and tokens have a checksum of their key.

Partial fix: The notes end with the store's place in the log. Every later entry must be a write in the log after that place, in the log's order. Before a lone member starts, it puts a key back
if that leaves one candidate (`service/node/scrub/last_keys.py`). It refuses nothing. Of 145 changed keys on real nodes under load, 134 were put back, 11 were left, and none was put back wrongly.

The changed key is still believed in these cases:

- A write beside it had the same value and a key of the same length, and failed or was compacted. The log does not say which failed. The node logs an error that names the key.
- It changed into the key of such a write, or of one that the store had yet to apply.
- It is a deletion's, and the log deletes a range in that stretch.
- The notes are lost, an older release ran last, the members changed in that stretch, or the log no longer has all of it.

Cost: A start after a crash reads that stretch of the log and the store. That took 1.2 s for 200 MB, and 0.03 s with nothing to check.

Test: `tests/service/node/test_lone_keys.py` and `test_last_keys.py`, which has one that is expected to fail.
