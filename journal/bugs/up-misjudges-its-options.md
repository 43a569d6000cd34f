# `cluster up` refuses its own `--port`, and ignores a new `--quota-mib` in silence

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. After `n1` was removed or replaced, the command that had made the cluster was refused: it "was made with" the next
node's port. A new `--quota-mib`, `--servers` or `--partitions` changed nothing, with no word.

Cause: the port was compared with that of whichever node came first, and the other options with nothing.

Fix: the port is compared only while `n1` is there. A setting that differs gets a note. It is not refused, since scripts for 0.4.0 may pass one after a restore.

Test: `tests/cli/test_creating_a_cluster.py`.

Cost: Not timed. It is off the main job's path.
