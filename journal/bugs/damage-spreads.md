# A rejoining node takes a voter's damage, and blames the sound voter

Kind: wrong answer. Status: fixed.

Found in tests of nodes. One bit of a batch changed on one node. Another, emptied, fetched it from there, so two of three copies were bad.

The fetch checked no value, and the comparison after it let the source of the damage break the tie.

A fetched value that fails its checksum is taken from another peer. Each node judges only its own store, and there a checksum
outranks a count. A damaged node that the majority needs stays, but hands the lead over, so that it sends no copy of its file.

The tests are in `tests/service/node/test_audit.py`.
[two-copies.md](../two-copies.md) has the design, the wrong guesses and the cost.
