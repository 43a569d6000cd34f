# After a container restarted, `cluster up` took one node's process for another's

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. n3 was never started, and `up` exited 0.

Cause: Any process with an argument in the folder passed.

Fix: Each process has its name, its cluster and its folder's inode in its environment.

Test: `tests/cli/test_local_cluster.py`.

Cost: None.
