# Damage that no checksum covers wins if the leader sends its copy first

Kind: loss. Status: open.

Found by the author of [the check of fetches](fetched-damage-outvotes-the-whole-copy.md). A node of three is away for over 5,000 commits, with no reboot. Meanwhile a bit changes in a key on the leader.
When the node returns, etcd sends it the leader's file, and the two outvote the whole copy.

Cause: etcd takes that copy by itself, and the member votes as soon as it has. A small one arrives before the supervisor sees it.

Two fixes were weighed, and neither was built:

- Fetch everything again after each copy. The member has voted and confirmed reads by then, so this only shortens the chance, at twice the time to recover.
- Never start a member that is far behind, and fetch instead. That gives up the proof of its disk, so one more lost node then needs `cluster trust`. It does nothing for a node that was paused or cut off.

The sound fix is a checksum of every key, in a format that release 0.4.0 cannot read: see [two-copies.md](../two-copies.md).

The test is in `tests/service/node/test_second_opinions.py`.
