# After a correct `trust`, a node advises restoring its outdated disk

Kind: loss. Status: fixed.

Found in tests of [the fix for the last write](last-holder-drops-the-last-write.md). 0.6.0 does not have it.
Under load, two followers lost power 0.1 s before their leader, and were rightly trusted. In 4 of 5 rounds the leader came back, said that it "holds saved data that the other nodes lack", and advised first of all to restore its disk.
The others had every confirmed write. That restore would have lost all that they had saved since. When all three lost power at once, the leader rejoined in 8 of 8 rounds.

Cause: Writes that only may have been saved got the message for those that are known to have been.

Fix: They have their own. It says that they were never confirmed unless an old disk was trusted, and advises a backup and then an empty data folder. The node [still stays out](unsaved-write-keeps-a-node-out.md).

Cost: None.

Test: `test_only_a_node_that_knows_its_writes_were_saved_advises_restoring_its_disk` in `tests/service/node/test_last_writes.py`.
