# A backup of a deposed leader's disk gives positions again

Kind: wrong answer. Status: open.

A backup of a deposed leader's disk holds writes that were never committed, at positions that the cluster went on to give to others.
The restored cluster then gives another front for an `upto` that a client had seen, where it should answer 409, and `after` skips those results.

Found by the tester of the operator's tools, in unreleased code. Under load, two of three nodes were killed, then the leader, and the two carried on.
The cluster restored from the leader's disk had five results at position 329 that had been saved at 411, and counted 636 up to there, not 631.
One restored from another node's disk matched result for result.

`_Replay` in `service/deploy/salvage.py` applies the whole log, and the restore's jump begins only after the last of it.

The test is in `tests/service/node/test_backups_of_disks.py`.
