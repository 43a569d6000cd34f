# One new or emptied node with etcd 3.6 stops a cluster of 3.4

Kind: hang. Status: fixed.

Found by reading etcd's source. A stand-in that called itself 3.6.18 joined three nodes of 3.4.23 in 2 s. With the entry that 3.6 proposes at each start put in their logs, all three members
panicked, none served after 90 s, and one had given up a sound store. Four lesser mismatches were found with it, and are in [the journal](../closing-the-last-losses.md#versions-of-etcd).

Cause: Only a disk that had a log was checked against the installed etcd, and nodes never compared versions.

Fix: Reports carry the installed version and the one that last ran. A member does not start beside peers that could not follow it, or that it could not follow.

Cost: The first node with 3.6 waits until it has seen all the others. No build of 3.5 or 3.6 was run.

Test: `tests/service/node/test_versions.py`.
