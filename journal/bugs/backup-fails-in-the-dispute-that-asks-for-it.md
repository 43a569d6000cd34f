# No backup can be made in the very dispute for which a node advises one

Kind: hang. Status: fixed.

Found in tests of the operators' fixes, twice on three real nodes. Two stores differed in one bit of a key, and the third node took neither, and advised a backup and a restore.
`cluster backup` wrote nothing, and said "the copy changed on this disk".

Cause: Both keys were kept, since either may be right. But they had the same entry's name in etcd's file, which holds only one, so the file did not read back as it was written.

Fix: The second gets the next free name of the same revision. The backup is written, names both records, and exits with 1.

Cost: The restored cluster has the record under both keys. If it is a campaign's header, the list also shows a failed campaign whose ID is garbled.

Test: `tests/service/node/test_backups_of_disputes.py`.
