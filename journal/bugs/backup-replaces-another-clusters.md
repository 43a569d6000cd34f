# A backup replaces the only backup of another cluster

Kind: loss. Status: fixed.

Found in tests of the new backups. `cluster backup` of a new, empty cluster replaced a file that held a finished campaign, and exited 0. So
did that of a cluster which was restored from an older file. A nightly job does this on the night after a disaster.

Cause: Positions were compared only within one cluster, and any other backup counted as an earlier output. So did one whose manifest could not be read.

Fix: A backup replaces only one of its own cluster, in a format that it can read. A cluster does not know which ones it descends from, so there is no exception for those.

Test: `tests/service/node/test_replacing_backups.py`.

Cost: After a restore, the old cluster's files must be moved away before their names are used again. Until then the command exits with 2.
