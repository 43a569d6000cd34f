# An upgraded node that reboots cannot rejoin nodes of 0.3.0

Kind: hang. Status: open.

In an upgrade from 0.3.0, an upgraded node that reboots waits for as long as it asks an old node for the store, with "cannot give its
contents: it runs 0.3.0, or its data is damaged". Upgrading the next of three nodes then stops the majority for that time.

Found by the tester of the operator's tools, in unreleased code, with and without load. The node was still out after 45 s, and just after the second
node's upgrade. It served once all were upgraded, and nothing was lost. A node of 0.4.0 in its place rejoined within 2 s.

0.4.0 fell back on a copy from etcd's leader. Recovery under one identity has no such way, since it needs a peer's log and store.

`validation/reboot_in_an_upgrade.py` shows it. It needs the command of 0.3.0, so it is no test.

It is not fixed. A voter on an empty log would vote for anyone, and making up a log from etcd's own snapshot would be code for 0.3.0 alone. The node
says that its peer must be upgraded too, and rejoins once one is. `tests/service/node/test_fetching_faults.py` has a test that is expected to fail.
