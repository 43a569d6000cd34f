# Damage that no checksum covers wins if the leader sends its copy first

Kind: loss. Status: open.

Found by the author of [the check of fetches](fetched-damage-outvotes-the-whole-copy.md). A node of three is away for over 5,000 commits, with no reboot. Meanwhile a bit changes in a key on the leader.
When the node returns, etcd sends it the leader's file, and the two outvote the whole copy.

Cause: etcd takes that copy by itself, and the member votes as soon as it has. A small one arrives before the supervisor sees it.

Two fixes were weighed, and neither was built:

- Fetch everything again after each copy. The member has voted and confirmed reads by then, so this only shortens the chance, at twice the time to recover.
- Never start a member that is far behind, and fetch instead. That gives up the proof of its disk, so one more lost node then needs `cluster trust`. It does nothing for a node that was paused or cut off.

A third was worked out later, and not built either: a store that came as a copy is no witness until it has been compared. It needs all of these:

- A mark that survives a crash, and is there before the member answers. The log's snapshot record could serve, but etcd writes the same for its own snapshots.
- A comparison with every other voter, since the node does not know who sent the copy. Today's pass asks one, which may be the sender.
- A way for servers to leave that member out when they confirm an answer. They ask etcd directly, and never its supervisor.

The first two alone would keep the whole copy from being given up, but the other two members would still confirm each other's wrong answers.
With all three, a cluster whose third node is down would answer nothing after a copy, although it is sound.

The sound fix is a checksum of every key, in a format that release 0.4.0 cannot read: see [two-copies.md](../two-copies.md).

The test is in `tests/service/node/test_second_opinions.py`.
