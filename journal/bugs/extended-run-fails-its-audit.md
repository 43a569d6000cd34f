# While a run was extended, `audit` failed it and `results` silently gave only the old ones

Kind: wrong answer. Status: fixed.

Found in tests of clients. The status counted 717 results, and `results` printed 251.

Cause: Readers took the earlier budget's files for those of the current status.

Fix: They refuse while the status is active, and if it changes between two reads.

Test: `tests/cli/test_run_folders.py`.

Cost: The earlier budget's files cannot be read by commands until the run ends.
