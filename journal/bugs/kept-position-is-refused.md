# After a restore or a `trust`, a bare position is refused though its results were kept

Kind: broken promise. Status: fixed in 0.8.0, where [only cursors resume a read](../only-cursors.md). The rest of this page is about earlier releases.

Found by a second reading, which held the wording of `refuses` against 0.6.0's. That promises an answer unless what is asked for was lost in a restore.
A restored cluster answers 409 to every bare position but 0: those that its backup holds, and those that it gave out itself. After a correct `trust`, those from before it get 409.

Cause: It is the price of [never skipping results](bare-position-skips-results.md), which was the worse bug. A bare number does not say which history it came from.

What was weighed:

- Taking a restored cluster's own positions. Two restores of one backup [can give out the same ones](two-restores-share-positions.md), and no numbering rules that out.
- Taking those from before a correct `trust`. The nodes cannot tell it from a wrong one.
- Taking those that an ordinary backup holds, which is safe where no deposed leader's disk was used. A plan would have to record the kind of each backup, and those of clusters that are already restored do not. It was not built.

Cursors are answered in all these cases, and the commands, the pages and the Python client send them.

Test: `tests/service/api/test_fronts.py`.
