# `run` resumed without saved results when one bit of SQLite's log was damaged

Kind: loss. Status: fixed.

Found by the project's own journal. One flip lost 2 of 185 results, and another, with no mark beside the store, 132.

Cause: Commits stayed in the log, of which SQLite drops all after a bad frame. The mark lagged by one commit.

Fix: Each commit is copied to the database before it returns, and is then marked. The store is also compared with `status.json`.

Test: `tests/store/test_sqlite.py` and `tests/cli/test_run_folders.py`.

Cost: A commit of 4 kB takes 2.1 ms instead of 0.9.
