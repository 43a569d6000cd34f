# `backup --from-disk` calls a disk empty if its node was fetching

Kind: loss. Status: fixed.

Found in tests of the operator's tools, on three real nodes. n3 rebooted and began to fetch, and then the other two were lost. The backup of the only disk that was left was refused as "not a node's data folder, or is empty".
With its file moved back by hand, it gave all 94 results. An operator who believed the message would have given up the last copy.

Cause: A fetch after a reboot renames the store into the draft's folder, and the backup looked only in the member's own.

Fix: Where the member's folder has no store, the draft is read. A fetch drops old values before their successors arrive, so a draft may lack any record. The backup says so, replaces no file, and exits with 1.
A node that is still fetching holds no lock, so it is not refused as in use, and gets the same doubt.
The refusal of `cluster trust` now says that the node has no *whole* data.

Cost: None.

Test: `test_a_disk_that_was_in_a_fetch_is_backed_up_with_a_doubt` in `tests/service/node/test_backups_of_disks.py`.
