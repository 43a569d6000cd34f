# `cluster down` cannot stop what `cluster.json` lacks

Kind: broken promise. Status: fixed.

Found in tests of the new backups, by deleting `cluster.json` of a running cluster. An `up` that is interrupted as it starts the processes has
not written it either. `down` then exited with 1 and `up` with 2, both saying that `up` had not started those processes.

Cause: Only the process ids in that file were looked at.

Fix: Processes that run from the folder are looked at too. They count only if they carry its stamp.

Test: `tests/cli/test_local_cluster.py`.

Cost: `up` and `down` list the machine's processes once more.
