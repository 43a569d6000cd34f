# `--from-disk` on a running node replaced a good backup with one that could not be restored

Kind: loss. Status: fixed.

Found in tests of the operator's tools. Both it and `restore` exited 0, and the restored node then ended on the snapshot's
hash.

Cause: The changing file was read twice, with no lock, and nothing read the result.

Fix: It takes the lock that etcd holds on that file, or refuses. Every backup is read back, and `restore` checks the hash.

Test: `tests/service/node/test_backups.py`.

Cost: One more read of the file.
