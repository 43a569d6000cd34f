# A lone node gives a changed position or key as if it were right

Kind: wrong answer. Status: open.

Found by the author of the comparison of stores. On a cluster of one node, one changed bit in the file turned position 2
into 18, and a header's key into another campaign's, with no error.

A position is etcd's own revision, which is not known when a value's checksum is made. Only batches and tokens have a
checksum of their key. With several nodes the copies are compared, but a lone node has none.

No fix was tried. The file holds each revision twice, so `is_whole_history` could find a changed one by going over the
file, but only after reads may have used it. Keys need a format that release 0.4.0 cannot read: see [two-copies.md](../two-copies.md).

The test is in `tests/store/test_damaged_member.py`.
