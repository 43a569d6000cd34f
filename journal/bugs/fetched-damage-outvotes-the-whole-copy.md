# Damage that no checksum covers wins if a second node fetches it first

Kind: loss. Status: open.

Found by the author of the comparison of stores. A bit changes in the key of a header on one node of three. Another node,
which has lost its data, fetches that record from there. Two copies then agree, so by the rules of the comparison the node with the
whole one gives it up. The test shows the fetch.

It takes two faults. With three nodes running, the first must go unnoticed until the second, which is one pass of the comparison at most.
While a node is down there is no majority to say which of the other two is right, so the chance lasts as long as that node is away.

No fix was tried. A fetch could compare two peers, but where they differ nothing says which is right, so the node could never
join. The sound fix is a checksum of every key, in a format that release 0.4.0 cannot read: see [two-copies.md](../two-copies.md).

The test is in `tests/service/node/test_audit.py`.
