# A changed bit in `node.json` gives a node other settings

Kind: wrong answer. Status: fixed.

Found by reading, and shown by a test that changes each bit in turn. The node took another number of partitions, another first token or, after a restore, other positions.

Cause: Neither `node.json` nor the operator's `plan.json`, from which new ones are made, had a checksum.

Fix: Both are written with one, in a field that 0.4.0 ignores, and a file that fails it is refused. A node adds it to an older `node.json` when it first serves.

Cost: Whoever edits one of them by hand has to delete the field, as the error says.

Test: `tests/service/node/test_folders_of_nodes.py`.
