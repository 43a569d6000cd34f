# A fork spun for ever as it freed its parent's garbage

Kind: a hang. Status: fixed.

**Found by** a full run of CI, in which a test of the offline report passed its 600 s. The fork that studied the report's designs had used a whole core all that time. The same process had earlier run tests of nodes, and still had gRPC's polling thread.

**Cause.** The parent had dropped its gRPC channels, but had yet to collect them. The fork's collector did, and freeing the last channel waits in a busy loop for the polling thread, which a fork does not have. Any program that used etcd's store and then wrote a report or an audit in the same process could have met it.
The hung fork was killed before we read its stack, so this is inferred: a program that leaves such a channel spins in the same way, every time. We first suspected HiGHS's threads and the new mending of orders, but the solver has one thread, and the test's campaign is always the same. A first program whose channels were still in use made 1,400 forks with no hang.

**Fix.** A fork freezes what it has inherited, so that its collector never frees any of it. The evaluators' template did so already.

**Test.** `tests/cli/test_forked_garbage.py`, whose program never ends without the fix.

**Cost.** None.
