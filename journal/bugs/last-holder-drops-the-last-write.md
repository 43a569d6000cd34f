# After a wrong `trust`, the only holder of the last write rejoins and drops it

Kind: loss. Status: fixed.

A lead from testing, shown on running nodes. Two logs were cut just before an acknowledged write, and the third just after it. The two were trusted. The third then served without the write, though a wrong `trust` is to delete no copy.

Cause: A node stayed out only if its log had the write as committed. etcd writes its commit index to disk only with a later entry.

Fix: It depends on what the node can know.

- A node that was killed still has its mark, which says how far its member had applied this log. It goes by that, and appends it to the log before any start. So a leader cannot overwrite the write even if the member starts before it hears of the new era.
- A node with no proof counts every write in its log as saved, unless it had noted that it was deposed before that write. Reads also go through the log, and do not count.

The mark's older figure, of all that was applied since the boot, was no use for the first. It outlasts a fetch of another history, where it would commit entries that no majority has.
Appending as soon as the disk was examined changed the log of a node that stays out, which a test forbids.

Cost: After a true `trust`, a node that lost power with an unacknowledged write which no other has now stays out, until its data folder is emptied. Its disk is the same as after a wrong one.
A restart after a kill under load syncs the log once more.

Since [the rule was rebuilt](../proof-before-a-fetch.md), a node that was only killed also counts every write in its log while it is stopped.

Tests: `tests/service/node/test_last_writes.py`.
