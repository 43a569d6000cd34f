# A disk rolled back to a snapshot of its last 0.1 s passes as current

Kind: loss. Status: fixed.

Found by the project's own journal, and shown in testing. An acknowledged campaign was gone.

Cause: The mark follows etcd's log by up to 0.1 s, and the supervisor was killed with etcd.

Fix: Nothing is acknowledged or shown [before a majority's marks cover it](../marking-before-acknowledging.md), and the mark holds the term.

It long stayed open on the wrong belief that the mark would have to move before etcd confirms, which etcd has no hook for. Going by the log file's change time would pass the test's script,
which rewrites files, but not catch a volume's snapshot, so it was not done.

Test: `tests/service/node/test_marks.py`.

Taking an unsealed mark for no proof does not help either. The loss needs the write's other holder to be down. The two nodes in sight then see just what they see after a plain
`kill -9` with one node away, from which they must resume by themselves. A new mount would give a volume's snapshot away, but every container and many systemd units start on new mounts.
