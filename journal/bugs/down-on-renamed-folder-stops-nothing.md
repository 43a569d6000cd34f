# `cluster down` on a renamed folder exited 0 and stopped nothing

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. Both process groups ran on.

Cause: A process was known by the folder's path.

Fix: It is known by the folder's inode. `down` fails if a node still answers, and refuses a folder from `cluster init`.

Test: `tests/cli/test_local_cluster.py`.

Cost: None.
