# A backup of two stores that dispute a value's owner cannot decide

Kind: loss. Status: a limit. The backup reports it.

A lead from testing, shown by a test of the comparison. It is what remains of [the backup of a dispute](disputed-key-restores-an-older-value.md).
If a changed bit turns one key into another that the same commit made, and no third store answers, the backup may give the value to the wrong record. It names both, exits with 1 and replaces no file.

Cause: These records' checksums do not cover their keys, so each store is one that a sound node could hold.

Considered: No rule on the two stores can be right for both histories. Checksums over the keys would be a new format for every record, and would not help stored ones. A node's Raft log could settle a recent write, but backups do not read it.
A review proposed that every node keep a lone node's notes of its keys, outside the store. They would settle it only for entries that were noted before the bit changed, at the price of a further pass over every write on every node. It was not built.
No fix exists within the two stores. Nothing is lost unless that backup is restored in spite of its warning, and a third store settles it. It is among the [ways to lose a result](../../docs/guarantees.md#every-way-to-lose-a-result).

Test: `test_the_backup_of_such_a_dispute_is_the_sound_store_in_either_order` in `tests/service/node/test_backups_of_disputes.py`, which is expected to fail.
