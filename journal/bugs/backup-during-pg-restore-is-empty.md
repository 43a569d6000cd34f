# A backup during `pg_restore` was empty, and replaced the good file

Kind: lost data. Status: fixed.

Found by a model that tried the fixes on PostgreSQL. `pg_restore -j 4` fills the small tables at once, and `entries` in one long transaction. A backup in that time exited with 0 and had none of 105 results. After an interrupted `pg_restore`, servers served the empty store and took a revoked first token.

Cause: a backup is compared with the file that it replaces by `head` and `eras`, which were whole. Nothing tied `entries` to them.

Fix: if `head` is empty, or counts bytes while `entries` has no row, a backup fails and no server enters an era. A table is loaded whole or not at all, so that is enough. Comparing the exact sum was rejected: one row that was changed by hand would then stop every backup, just when one is most needed.

Test: `test_tables_whose_entries_are_not_restored_yet_are_neither_served_nor_copied`, in `tests/store/test_postgres.py`.
