# The second dead node of five cannot be replaced

Kind: hang. Status: fixed. It was never released.

Found in tests of [the wait for a fifth vote](growth-that-a-node-missed-forks.md), on real nodes. n4 and n5 died, and n6 replaced n4. n6 waited, and said to remove or replace n5.
Both commands refused, and said to wait until n6 served. The cluster stayed at three working voters of four. Growing from three nodes with one dead ended the same way.

Cause: A removal is refused if it leaves a smaller majority than that of the planned nodes. The new node is planned, and could now vote only after that removal.

Fix: If a learner has caught up and waits only for the node to be removed, that node is first recorded as retired. The learner then votes, and only then is the node taken out.
Simply counting the learner was rejected: results would be saved on two disks meanwhile, and for good if the learner died.

Cost: Such a removal waits for the vote, for up to 30 s. If that fails, it is to be run again.

Test: `test_the_dead_voter_that_holds_back_a_fifth_vote_can_be_removed` in `tests/service/node/test_joining.py`.
