# When nothing read a node's log, etcd died at each start, and its sound store was given up

Kind: hang. Status: fixed.

Found by the tester of the operator's tools. The node never served.

Cause: etcd wrote to the broken pipe, and three ends were taken for damage.

Fix: The supervisor reads etcd's errors and passes them on. Three ends lead first to a fetch that keeps the store, and only beside
a majority.

Test: `tests/cli/test_operator_faults.py`.
