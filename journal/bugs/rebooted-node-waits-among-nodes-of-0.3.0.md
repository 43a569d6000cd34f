# An upgraded node that reboots cannot rejoin nodes of 0.3.0

Kind: hang. Status: fixed.

In an upgrade from 0.3.0, an upgraded node that reboots waits for as long as it asks an old node for the store, with "cannot give its
contents: it runs 0.3.0, or its data is damaged". Upgrading the next of three nodes then stops the majority for that time.

Found in tests of the operator's tools, in unreleased code, with and without load. The node was still out after 45 s, and just after the second
node's upgrade. It served once all were upgraded, and nothing was lost. A node of 0.4.0 in its place rejoined within 2 s.

0.4.0 fell back on a copy from etcd's leader. Recovery under one identity has no such way, since it needs a peer's log and store.

`validation/reboot_in_an_upgrade.py` shows it. It needs the command of 0.3.0, so it is no test.

Fix: A voter on an empty log would vote for anyone, and leaving the cluster to rejoin it would shrink the majority. So the node makes what a leader's copy
would have left. It writes a key through the peer, takes the file from that peer's etcd, and writes a snapshot of Raft's at the file's position, with no entry after it.
The position follows all that the node ever confirmed. Its term and members are the cluster's, if they were the same before the write and after the copy began.

Cost: The whole store comes on one connection, cannot resume, and is compared only once the node serves. A store that refuses all writes gives no such position, so there the
node still waits. The made-up snapshot was run on etcd 3.4.23 only.

Since 0.6.0 [one release runs at a time](../closing-the-last-losses.md#one-release-among-nodes), so that fix and its tests are gone.

Test: `tests/service/node/test_versions.py`.

Since 0.6.0 [one release runs at a time](../one-release-at-a-time.md), so what served only two releases at once is gone, with its tests and scripts.
