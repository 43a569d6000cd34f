# One damaged copy fails a campaign that two nodes hold whole

Kind: broken promise. Status: fixed.

Found in tests of nodes. One bit of a batch changed on one node, and every read through that node got 500.

`Damaged` was raised for the nearest member's copy. No other was asked, and the node was never told.

The store answers from a whole copy, and leaves a note for the damaged node, which fetches its store anew.

The tests are in `tests/store/test_damaged_member.py` and `tests/service/node/test_audit.py`.
[two-copies.md](../two-copies.md) has the design, the wrong guesses and the cost.
