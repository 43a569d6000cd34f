# An older release backs up, restores and serves a newer one's disk

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. After an upgrade, 0.5.0's `backup --from-disk`, `restore` and `up` all exited with 0, and it could not read the newer campaigns.

Cause: Only `node.json` had the format, and a backup of a disk does not read that.

Fix: Folders and backups have format 5. The operator's `plan.json` gets it once `up`, `status` or `backup` has met a node of this release, and every earlier release refuses that.
The data folder has it in `format.json`, which this release and later ones check before they serve or back up a disk. Its checksum tells a later format from a changed bit.
Earlier releases know nothing of that file, so they still read such a disk with a copy of the operator's folder from before the upgrade. They do refuse a file named `unchecked`, but would say that the node had yet to catch up, which invites emptying it.

Cost: 0.6.0 and earlier refuse the operator's folder too, after an upgrade.

Test: The three tests of formats in `tests/service/node/test_folders_of_nodes.py`.
