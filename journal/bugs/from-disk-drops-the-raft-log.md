# `cluster backup --from-disk` left out acknowledged results that the same disk held

Kind: loss. Status: fixed.

Found by the project's own journal. After three nodes were killed at once, a restore of the leader's disk lacked 1 to 5 results
that a client had read.

Cause: It copied etcd's database file, which lags the Raft log by a batch.

Fix: The log's later entries are applied to the copy: see [backups.md](../backups.md).

Test: `tests/service/node/test_backups.py`.

Cost: We keep a small model of how etcd applies a request, which the test compares with etcd.
