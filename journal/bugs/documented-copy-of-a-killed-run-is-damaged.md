# A killed run's results were in a file that the docs did not name

Kind: broken promise. Status: fixed.

Found in tests of clients. A copy of the named files was refused as damaged.

Cause: They were in `store.sqlite-wal`.

Fix: The database holds every commit that has returned, and the docs name the log and say to copy the folder.

Test: `tests/store/test_sqlite.py`.

Cost: That of [the damaged log](run-resumes-without-saved-results.md).
