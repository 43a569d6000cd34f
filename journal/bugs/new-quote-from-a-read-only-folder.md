# `run --from` fails on a read-only folder

Kind: broken promise. Status: fixed.

Found in tests of operations. It ended with `.lock: Permission denied`.

Cause: The earlier folder was locked, and its store opened, as for writing.

Fix: `--from` takes a shared lock and opens the store read-only, with any write-ahead log that a killed run left.

The tests are in `tests/cli/test_run_folders.py` and `tests/store/test_sqlite.py`. No cost.
