# One garbled role is copied, and stops the cluster for good

Kind: hang. Status: fixed.

Found in tests of the core, by reading, and shown on three real nodes with `python -m validation.quiet_damage role`. One bit changed in a running node's table of roles, and another node rebooted.
Both members then ended at every start, and the third had no majority. A backup of such a node had status 0, and the cluster that was restored from it ended in the same way.

Cause: A fetch and a backup took every table but the history from one peer, unchecked. etcd ends at a role that it cannot decode. A listing of the roles is an entry of the log, so each start met it again.

Fix: A role has its name twice, so any changed bit shows (`service/node/etcd_files/tables.py`). Nobody copies the tables of such a peer. A stopped node that has such a role fetches its store anew.
A restored cluster begins with no roles, since all are the old cluster's.

Cost: None was measured. A lone node does not check its roles, as it has nobody to fetch from: restore a backup `--from-disk`. A role that damage hides altogether is still not missed.

Test: `tests/service/node/test_damaged_tables.py`.
