# A node that is upgraded while it rejoins stays out, and advises a restore

Kind: hang. Status: fixed.

Found in tests of the new recovery, in unreleased code, twice in two runs. A rebooted node of 0.4.0 was stopped just after it had left the cluster to rejoin it,
and was upgraded. It said that it held saved data which the others lacked, and waited until its folder was emptied.

Cause: A log that gives the node a vote which the working nodes deny was always taken for a sign that those had been founded again.

Fix: On a disk that an older release ran last, it is no such sign if the working nodes know a majority of that log's voters. Other disks keep the strict rule:
without it, the two added nodes of five would give up their data to three that were founded again. The version of etcd, which tells the two kinds of disk apart,
is noted when the disk is vouched for.

Test: `tests/service/node/test_members.py`.
