# A database's backup replaced the last copy of lost commits

Kind: lost data. Status: fixed.

Found by a model acting as a tester of 0.8.0. After a standby that lagged was promoted, the regular backup was refused at first. Once the new history was as long as the old, it replaced the only file that had a campaign's 95 results.

**Cause.** Backups were compared by term, position and jumps. A database's has no term and no jumps, and gave positions out again, so a fork looked like growth.

**Fix.** The manifest names the era, and a file is replaced only if the database's era of that name reaches the file's position. That needs no clock. A file of 0.8.0 names no era, so it is copied aside before it is replaced.
Nodes did not have the fault: their positions jump after a fork, and `was_jumped_over` refuses such a file.

**Tests.** `test_a_backup_keeps_the_file_that_has_lost_commits` in `tests/cli/test_database.py`, and `tests/cli/test_old_databases.py`.

**Cost.** One more copy of each file that 0.8.0 wrote, until its owner deletes it.
