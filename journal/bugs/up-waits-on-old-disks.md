# `cluster up` waits out its time on a folder whose copy has gone on

Kind: broken promise. Status: fixed.

Found in tests of operations. After a stopped cluster's folder was copied and the copy was run, `up` on the original took 90 s to fail.
Its disks are rightly taken as old, since the copy has saved more.

Cause: `up` did not tell a wait that needs the operator from one that passes.

Fix: If every node is held on a disk that lacks what it had saved, no log has all of that. `up` then fails at once, and names the likely copy.
`cluster status --json` has `old_disk` for each node.

The test is in `tests/cli/test_local_cluster.py`, with one node and with three. No cost.
