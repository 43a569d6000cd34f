# `cluster up` notes the first admin token after it was replaced

Kind: wrong answer. Status: fixed.

Found by reading, and shown by a test. The operator had put another token in `client.env`, as the manual says. `cluster.json` and `up --json` still gave the first.

Cause: They took the token from the plan.

Fix: They take it from `client.env`.

Cost: None.

Test: `tests/cli/test_local_cluster.py`.
