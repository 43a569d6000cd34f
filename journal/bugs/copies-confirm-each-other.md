# Of five nodes, three copies of one damaged store can outvote the whole one

Kind: loss. Status: open.

A lead of the testers of nodes. A key that no checksum covers has changed on one node of five, and three others fetch from it with no second store to check against.
Their stores are marked, but the marks soon go. When the fifth node returns with the only whole store, it is outvoted, and gives that up. Clusters of up to four voters do not have this bug.
The test shows it on real nodes, but changes the key and sets the marks on the three by hand. No run has reached that state by faults alone.

Cause: A mark goes once three of the other four voters agree, even if two of them are marked copies of the third.

Fix: One was built and taken out. It kept the mark until all voters agreed, or two unmarked ones. That saved the fifth store, but a mark does not say where a store came from, or how much of it.
A node that fetches beside a marked one is marked too, so a loss of power can mark three sound stores. With the fifth machine dead, they would stay marked until it was removed.
For all that time, no damaged key could be outvoted, and each marked node would fetch everything after a reboot. That takes fewer faults than the bug does.
Keeping the mark only while the fifth node disputes it does not help, since that node is away. The cure is a mark that names its source and range, or a [checksum of every key](../two-copies.md).

Test: `test_three_copies_of_one_store_never_outvote_the_fifth_node` in `tests/service/node/test_unchecked_fetches.py`, expected to fail.
