# `cluster add` beside a `cluster remove` made a voter that the operator could not see

Kind: broken promise. Status: fixed.

Found in tests of nodes. The next `add` gave its name out again.

Cause: Each command read the plan once, and wrote it back with no lock.

Fix: They lock the folder, and take the nodes from the cluster. `cluster status` lists every member.

Test: `tests/service/node/test_members.py`.
