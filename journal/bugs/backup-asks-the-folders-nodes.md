# A backup fails on a sound cluster whose nodes have changed

Kind: broken promise. Status: fixed.

Found in tests of the new backups. After two of three nodes were replaced, a backup from an earlier copy of the operator's folder exited with 1,
saying that only one node gave a copy. So did that of a lone node, between `cluster add` and the new node's start. The other way round, a cluster
that had grown was copied from its first node alone, with nothing compared.

Cause: The nodes to copy from were those of the folder's plan.

Fix: They are the voters that the cluster itself names.

Test: `tests/service/node/test_backups.py`.

Cost: None.
