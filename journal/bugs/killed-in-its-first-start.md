# A cluster that is killed in its first start never forms

Kind: hang. Status: fixed.

Found in tests of the nodes' fixes, on a real lone node that was killed within 30 ms of etcd's making its log. It then said for ever that its disk was old or damaged, or
that it had no data, and advised a restore. Killed a little earlier or later, it formed the cluster at its next start.

Cause: etcd makes its log before it writes the members into it. A node with any log did not use its seed, and this log named no voters.

Fix: A log that holds no state of Raft's counts as none. Its member has never voted or confirmed anything. The seed stays until the member has applied a commit,
since etcd may stall with such a log, or lose power before it has synced one.

The first try was undone for a while, because the disk that a test of `backup --from-disk` makes had no state either. It now has one.

Cost: None.

Test: `tests/service/node/test_first_starts.py`.
