# A leader's copy that the majority needs confirms the leader's damage

Kind: wrong answer. Status: fixed.

What was left of [the bug of the leader's copy](leader-s-copy-spreads-its-damage.md). One node of three is down, another is over 5,000 commits behind,
and a key that no checksum covers has changed on the third. The late node took the leader's file, and the two confirmed each other's answers, and decided guards alike.

Cause: The only other store with what was written meanwhile is out of reach. The leader sends its file once the entries have left its memory.

Fix: They are often still on its disk, under checksums. The late node refuses the file, and adds the peer's committed entries to its own stopped log, as Raft would
(`service/node/catch_up/log_gap.py`). Its member applies them to its own store, which so is a true second copy. The damaged key gets 503 until the third node is back, and all else goes on.

If no log in sight reaches back, the node takes no copy. With enough nodes in sight to compare logs, it fetches as after an outage. Otherwise it waits, and names
`cluster trust`, which takes the copy unchecked.

A node still takes the leader's file in two cases, and can confirm damage until it has compared it. One is beside a node of 0.4.0 or earlier, which gives no log in an outage, and whose servers
answer from one copy anyway. The other is beside a working majority, after eight fetches that were outrun, where it compares at once.

Wrong guesses: that only a checksum of every key could do without a wait. And the first version asked only peers whose stores were known to be whole, which a node
that has run since the cluster's founding does not say of itself.

Cost: [That wait](far-behind-node-waits-for-the-third.md), which 0.4.0 did not have.

Test: `tests/service/node/test_leaders_copies.py`, `test_log_gap.py` and `test_decide.py`.
