# A node with one changed bit acknowledges results that no other has

Kind: loss. Status: fixed.

Found in tests of nodes. One bit of a partition's assignment changed on a stopped node. It came back with a history of its own,
and once its disk was lost, 74 of 263 known results were gone.

Each member judges a guard on its own file, and `EtcdStore.commit` believed the one that it had asked.

A commit's outcome counts only once a second voter's store shows the same at that revision. The odd node fetches its store anew.

The tests are in `tests/store/test_damaged_member.py` and `tests/service/node/test_audit.py`.
[two-copies.md](../two-copies.md) has the design, the wrong guesses and the cost.
