# A fetched store skips the saved writes before a brief alarm

Kind: loss. Status: fixed for a fetch in an outage, and otherwise open.

Found by the tester of the nodes' fixes, in the fix that keeps a full store's refused writes refused. 0.6.0 does not have it.
Within 5 s of one of Raft's snapshots, five tokens were made, a no-space alarm came and went, and the power failed. Two nodes of three then had to fetch. All five tokens were gone on all three, since the two outvoted the sound store.

Cause: A fetched log begins at the snapshot, so it lacked the store's newest put. That was taken to mean that an alarm stood at the store's place, which was then moved past the clearing, and so past saved writes.

Fix: In an outage the fetched place stays as it is. The stopped node that gave the store has already mended it, by its own longer log.

Still open: The same guess is made after a fetch from running nodes, and if a node is killed within 5 s of any fetch, before its store is synced. It needs a store from just after a snapshot, and saved writes and a clearing before its next sync.
One such node is outvoted. Two, after a second power cut just as they return from the first, would lose those writes. Neither was shown on running nodes.
Never guessing would apply refused writes wherever an alarm has outlasted the log. Left to try: have the giver say which alarms stood at the place, and keep that beside the fetched log.

Cost: None.

Tests: `tests/service/node/test_brief_alarms.py`, with an expected failure for what is open.
