# A node that was down across an older release's `trust` stays out after the upgrade

Kind: hang. Status: open.

Found by a second reading of the tests. One had been given an era with a term, and fails with the era that it had, which is as 0.6.0 records it. That release let such a node rejoin if it had committed nothing past the era's start.

Cause: It is the price of [a fix for a loss](stranded-writes-hide-a-fork.md). Positions compare only within a term, so an era with no term cannot show that it has all that the node may have saved. The node keeps its data and stays out.

What was weighed: Going by positions alone, as 0.6.0 did, can delete the only copy of a write. Reading the term from a peer's log would serve only while that log reaches back to the era's start, and was not built.

The changelog says to let such a node rejoin before the upgrade. Afterwards its data folder must be emptied.

Test: the second case of `test_what_was_never_committed_is_no_fork` in `tests/service/node/test_decide.py` is expected to fail.
