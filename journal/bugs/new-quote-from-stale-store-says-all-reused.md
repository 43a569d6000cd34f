# `run --from` took a folder whose store lacked results, and said that all were reused

Kind: wrong answer. Status: fixed.

Found in tests of clients. It reused 144, of 488 in the folder's files.

Cause: Only `run --out` and `score` compared the store with the files.

Fix: One check serves all three, before any server starts.

Test: `tests/cli/test_run_folders.py`.

Cost: The store is opened once more.
