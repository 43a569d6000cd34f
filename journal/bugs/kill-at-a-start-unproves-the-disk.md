# A node that is killed just as its member starts waits as after a reboot

Kind: hang. Status: fixed.

Found in tests of filled logs. Twice, a node that was killed just after `step: Start` could not prove its disk when it came back. That cost only a fetch while the others had a majority.
If one of three was gone, saving [waited for it or for `cluster trust`](majority-waits-for-ever.md). Nothing was lost.

Cause: `Proof.renew` replaced the stamp on disk, and then the mark in memory that names it. A kill between the two, which is the time of one sync, left a mark of the old stamp.
The test shows that much. That it is what the real nodes met is inferred.

Fix: Before the stamp is replaced, the mark also names the coming one. After a kill, the stamp's text says which of the two holds. The member starts only once the mark
names the new stamp alone, so no earlier copy of the disk can pass.

Wrong guess: that it needs two stamps that take turns, of which 0.4.0 would know only one.

Cost: One more write to memory at each start.

Test: `test_a_kill_between_a_new_stamp_and_its_mark_leaves_the_disk_proven` and the two after it, in `tests/service/node/test_proof.py`. They end `renew` at each rename, and kill no real node.
