# A node that is killed just as its member starts waits as after a reboot

Kind: hang. Status: open.

Found by the tester of filled logs. Twice, a node that was killed just after `step: Start` could not prove its disk when it came back. That costs only a fetch while the others have a majority.
If one of three is gone, saving [waits for it or for `cluster trust`](majority-waits-for-ever.md). Nothing is lost.

Cause: `Proof.renew` replaces the stamp on disk, and then the mark in memory that names it. A kill between the two, which is the time of one sync, leaves a mark of the old stamp.
The test shows that much. That it is what the real nodes met is inferred.

Fix: None has been tried. Two stamps that take turns would let the mark switch from one to the other in one step, but 0.4.0 knows only one.

Test: `test_a_kill_between_a_new_stamp_and_its_mark_leaves_the_disk_proven` in `tests/service/node/test_proof.py`, expected to fail.
