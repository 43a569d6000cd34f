# If all nodes reboot in the middle of an upgrade, they may wait until the rest are upgraded

Kind: hang. Status: fixed.

Found in tests of servers and workers, in `validation.history --upgrade-from` with seed 7702. All nodes ran on sound disks, and none served for two minutes.
That breaks `resumes`. It repeated without load, with one of three nodes upgraded and with three of five, though not at every reboot.

Cause: Under 0.4.0 the majority with the newest logs starts, each node by itself, and the rest wait for it. An upgraded node started only once it had seen all members stopped.
So if it was one of that majority, and an old node had started first, each waited for the other.

Fix: While an old node runs, an upgraded one follows the old rule, in the same order of logs. It starts if enough held nodes have lesser logs. Whatever write it has
forgotten, those lack too, and they stay out until a majority works without them. That majority includes a member that has the write, and Raft elects no leader that lacks it.
The running member's log is never needed. The old rule lost results where lists of members differed, so it is used only if all in sight have the same voters.

Cost: None. A node whose disk is known to be old, or that remembers other voters, still waits, and says to upgrade the rest.

Since 0.6.0 [one release runs at a time](../closing-the-last-losses.md#one-release-among-nodes), so that fix and its tests are gone.

Test: `tests/service/node/test_versions.py`.
