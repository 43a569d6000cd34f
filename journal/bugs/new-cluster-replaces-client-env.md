# `cluster init` writes over a `client.env`, and the token in it

Kind: loss. Status: fixed.

Found in tests of the operator's tools, with `--data` naming a folder that held another cluster's `client.env`.

Cause: The list of files that are in a new cluster's way lacked it, and the records that later commands write.

Fix: All of them are refused. An interrupted `init` still clears its own.

Cost: None.

Test: `test_a_new_cluster_replaces_no_file` in `tests/service/node/test_folders_of_nodes.py`.
