# While the store was at its quota, a lost node could not be replaced or removed

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. The command said that the store was full.

Cause: Retiring a name wrote a key.

Fix: etcd still takes a new role when it refuses keys, so names are kept in roles.

Test: `tests/service/node/test_members.py`.
