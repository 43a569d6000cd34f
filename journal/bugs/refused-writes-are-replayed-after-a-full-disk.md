# Writes that a full store refused are applied at the next start, and saved results are lost

Kind: loss. Status: fixed.

Found in tests of the core. A full disk was freed, the campaign saved on, and the nodes were killed within 4 s. A `cancel` that had got 507 then took effect, and 176 of 595 known results were gone.

Cause: etcd 3.4 saves the end of an alarm in its file, but its place in the log only with the next write. A file that was synced between the two replays the refused entries with no alarm, and later commits fail their guards.
The project [knew this of one node](crash-as-room-returns-diverges.md), and left it to the scrub. But all members sync on the same rhythm, so a majority can go wrong alike. By its source, etcd from 3.4.30 syncs at just that moment. That was not run.

Fix: A store that lacks an alarm which stood at its place has applied the entry that cleared it. So its place is moved there before a start, after a fetch, and in a backup of a disk.
Moving to any later clearing would be wrong: two nodes can clear one alarm, with saved writes in between. So which alarms stood is read from the log before the place. If that log lacks the store's newest put, an alarm is older than it, and the later entries name that one.
A sync after the write that follows each clearing would only narrow the window.

Cost: A start reads the log after the store's place once more, and up to two log files if an alarm was cleared there.

Test: `tests/service/node/test_cleared_alarms.py`, with a file from before, at and after the clearing.
