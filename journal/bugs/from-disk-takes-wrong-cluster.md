# `--from-disk` took another cluster's store, and labelled it as this one's

Kind: loss. Status: fixed.

Found in tests of the operator's tools. A backup of 733 results was replaced by one that lacked 476.

Cause: Only the existence of the database file was checked.

Fix: `member.json` must name the cluster. A backup notes its term and position, and does not replace one that reaches further.

Test: `tests/service/node/test_backups.py`.

Cost: `--from-disk` does not replace a backup of 0.4.0, which notes no position.
