# A dump of 0.8.0 that was restored over upgraded tables was never upgraded

Kind: a stall. Status: fixed.

A model that tested 0.9.0 on PostgreSQL saw it once. After `pg_restore --clean`, a server tried its migration again every second.

Cause: `pg_restore` drops only what its dump has. Today's `entries_in` and the procedure `commit_if` stayed, and the migration expected the routines of 0.8.0.

Fix: The migration drops whichever of the four routines are there.

Test: The last of `tests/cli/test_old_databases.py`.

Cost: None.
