# A fetched store skips the saved writes before a brief alarm

Kind: loss. Status: fixed.

Found in tests of the nodes' fixes, in the fix that keeps a full store's refused writes refused. 0.6.0 does not have it.
Within 5 s of one of Raft's snapshots, five tokens were made, a no-space alarm came and went, and the power failed. Two nodes of three then had to fetch. All five tokens were gone on all three, since the two outvoted the sound store.
Further work showed the same after a fetch from running nodes, and on a fetched store that was never synced.

Cause: A fetched log begins at the snapshot, so it lacked the store's newest put. That was taken to mean that an alarm stood at the store's place, which was then moved past the clearing, and so past saved writes.
A restored store and a leader's copy have such logs too. The store and log alone cannot decide: etcd 3.4.23 logs a refused put like a saved one, logs an alarm that already stands, and saves no place with either.

Fix: A log with missing entries is no longer taken for evidence.

- The file `etcd/alarms` notes a place and the alarms that stood there, under a checksum. It is written into each draft, and before each start. The log from there on gives the rest.
- In an outage the fetched place stays as it is. The stopped node that gave the store has already mended it, by its own longer log.
- Where neither log nor note says, the place stays if no put would be applied before the clearing. Otherwise a fetch goes round again, a stopped node fetches anew, and a backup of its disk names the doubt.

Two other ways were rejected. Never moving the place would apply refused writes wherever an alarm has outlasted the log. Having the giver work the alarms out would read up to two log files in every round, and would help neither a restore nor a leader's copy.

Cost: One small synced file at each start. A fetch that meets a brief alarm takes another round. If the store is full again by then, it may wait for a deletion or for Raft's next snapshot.

Tests: `tests/service/node/test_brief_alarms.py`. The restore and the leader's copy were not run. A store with no note stands for the copy.
