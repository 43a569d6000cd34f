# Of five nodes, three copies of one damaged store can outvote the whole one

Kind: loss. Status: fixed.

A lead from tests of nodes. A key that no checksum covers has changed on one node of five, and three others fetch from it with no second store to check against.
Their stores are marked, but the marks soon go. When the fifth node returns with the only whole store, it is outvoted, and gives that up. Clusters of up to four voters do not have this bug.
The test shows it on real nodes, but changes the key and sets the marks on the three by hand. No run has reached that state by faults alone.

Cause: A mark goes once three of the other four voters agree, even if two of them are marked copies of the third.

Fix: A mark stays until all voters agree, or a majority with two unmarked stores. That was built for 0.5.0 and taken out, because a loss of power beside a dead fifth machine
could mark three sound stores until that machine was removed. Such a start [now needs `cluster trust`](../closing-the-last-losses.md), so the objection went.

Cost: After that `trust`, marked nodes outvote no damaged key, and fetch everything after a reboot, until the dead node is replaced. Servers still count marked copies when they confirm an answer.

Test: `test_three_copies_of_one_store_never_outvote_the_fifth_node` in `tests/service/node/test_unchecked_fetches.py`.
