# A copy of a node's folder, started elsewhere, evicted the live node again and again

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. The live one did not serve in 24 of 35 looks.

Cause: As in [wrong-node-folder-kills-cluster.md](wrong-node-folder-kills-cluster.md).

Fix: The same.

Test: `tests/service/node/test_members.py`.
