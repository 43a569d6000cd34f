# The backup of a dispute can give a record its older value, or another record's

Kind: loss. Status: fixed.

A lead from tests of the operators' fixes, shown only by a test of the comparison. Two stores differ in the key of one entry, and [no third settles it](backup-fails-in-the-dispute-that-asks-for-it.md).
If that entry had overwritten a record, the backup could hold the record's older value. If the changed key was that of another record, that one could get the stray value. The backup named both, and exited with 1.

Cause: Between two values of one key with equal votes, the order of the nodes decided.

Fix: The later value wins if both say that the key was created at the same revision. Otherwise it belongs to another key, and the earlier wins. Both records are still named.

Cost: None. If the two keys were created by one commit, the stray value still passes for the other record's.
No rule can do better there. Each store is then, byte for byte, one that a sound node could hold, so two different histories give the same pair of copies. The backup names both records, exits with 1 and replaces no file.
`test_a_value_that_either_of_two_records_may_own_puts_both_in_doubt` shows both facts.

Test: `test_a_changed_key_leaves_each_record_its_last_value` in `tests/service/node/test_backups_of_disputes.py`.
