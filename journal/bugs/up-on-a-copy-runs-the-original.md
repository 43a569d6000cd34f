# `cluster up` on a copy of a running cluster's folder succeeded, and handed over the original

Kind: loss. Status: fixed.

Found in tests of the operator's tools. A campaign that was deleted through the copy's `client.env` was gone from the
original.

Cause: Anything of that cluster at those ports passed for what `up` had started.

Fix: It refuses, before starting anything, if a port is held by a process that it did not start from this folder.

Test: `tests/cli/test_local_cluster.py`.

Cost: The refusal takes 5 s, in case the holder is just ending.
