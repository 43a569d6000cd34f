# A lone node gives a key that changes as it runs, until it next looks

Kind: wrong answer. Status: open.

What is left of [the bug of a lone node's keys](lone-node-misses-a-changed-position.md). A bit changes in the key of a header under a running member. Until the node next goes over its keys,
a list shows the campaign under another id. That is 30 s, or longer for a large store. A key that was written in the last 0.5 s before a crash is on no note, and stays wrong if it changes before the next start.

etcd's index in memory has the right key, so a read could ask for each key that it was given. That is one more lookup for every entry of every read, and would show that a key is wrong but not what it was.

The test is in `tests/store/test_damaged_member.py`.
