# A node rolled back with its memory passes as current

Kind: loss. Status: a limit.

Found by the project's own journal, and shown in testing. With a lagging node it elected a leader, and 32 of 64 results were
gone.

Cause: All that the machine holds is consistent, and the only other node with the results is down. It cannot be told from a plain
restart.

Fix: None is possible without a witness outside the machine, short of making every restart wait for all three nodes. See [the
redesign](../keeping-a-member-s-identity.md).

It is one of the [ways to lose a result](../../docs/guarantees.md#every-way-to-lose-a-result) outside the fault model.
The node that still has the results [keeps them](../fingerprints-of-commits.md).

Test: `tests/service/node/test_proof.py`, expected to fail.
