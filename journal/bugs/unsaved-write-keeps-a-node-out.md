# A write that was never confirmed keeps its node out

Kind: hang. Status: open after a `trust`, and otherwise fixed.

Found in tests of [the fix for the last write](last-holder-drops-the-last-write.md), which names it as a cost after a correct `trust`. It also happens with no `trust`.
Of four voters under load, two were killed and two lost power, the leader last. Three proved that they held every saved write, and went on by themselves. In 2 of 3 rounds the leader then stayed out until its data folder was emptied. Nothing was lost.

Cause: Nodes that compare logs without one of them begin an era. Its record did not say whether they had proof or the operator's word, so the returning node assumed the worse.
Four voters need one reboot for that. Five also need a member that keeps failing, and three never have such proof.

Fix: The record says so. A held node notes in memory the log that was shown to have every saved write, and the record is marked only if the era began at exactly that entry.
A restart before the record loses the note, and the absent node then stays out as before. So no fault can turn the operator's word into a proof.

The same disks must show it both before any term is raised and after all are. Before, the old era could still go on. After alone is not enough: a trusted disk counts as proven, so the last of three held nodes would see a proof.
Keeping the fact in the raised term was rejected, since a `trust` may follow a gathering that was cut short.

Still open: After a correct `trust`, no fix is possible. A and B confirm a write, power fails, and B's disk goes back to just before it. Or the write never reached B, and nobody confirmed it.
All three disks are the same in both cases, and in the first A has the only copy. Rejoining with the old data set aside was rejected: it needs room for two stores, and would hide a loss from the operator.

Cost: A field in the record, and one round of reports before it is written.

Test: `test_a_node_with_an_unsaved_write_rejoins_those_that_needed_no_trust` in `tests/service/node/test_last_writes.py`. The test after it covers the false proof, and the one before it is expected to fail.
