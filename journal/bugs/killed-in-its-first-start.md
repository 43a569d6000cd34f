# A cluster that is killed in its first start never forms

Kind: hang. Status: open.

Found by the tester of the nodes' last fixes, on real nodes. Killed after etcd had made its log, and before that had an entry, a node waits for ever as damaged. Nothing has been saved by then.

Cause: `_read_after` in `service/node/raft_log.py` takes a log with no state of Raft's for a log.

Tried: Commit e676a85 took it for none, which mended the case. It was undone, because `backup --from-disk` then refused the disk that `test_a_backup_replaces_only_a_backup` makes,
whose log is just as bare. That test's disk probably needs a state, and the fix can then go back in.

Test: None now. That commit has one, `tests/service/node/test_first_starts.py`.
