# A lone node gives a key that changes as it runs, until it next looks

Kind: wrong answer. Status: fixed.

Found as what was left of [the bug of a lone node's keys](lone-node-misses-a-changed-position.md), by the author of that fix. A bit changes in the key of a header under a running member. Until the node next went over its keys,
a list showed the campaign under another id. That is 30 s, or longer for a large store.

Cause: etcd finds an entry by its index in memory, and then gives the key as its file has it.

Fix: Where there is no second voter, a read has the member count each key that it gave, and the keys up to the last (`store/etcd_lone.py`). etcd counts by its index alone.
If a count is off, or the keys are out of order, the read gets 503 until the node has mended the key from its notes.
[The last keys before a crash](lone-node-s-last-keys-have-no-note.md) have no note.

Cost: On a cluster of one node, a read of a range that is not empty takes one more call for every 128 entries. Reads of single keys, commits and larger clusters pay nothing.

Test: `tests/store/test_damaged_member.py`.
