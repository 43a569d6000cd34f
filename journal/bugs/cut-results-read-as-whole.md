# A run's folder whose results were cut short is read as whole

Kind: wrong answer. Status: fixed.

Found in tests of the new backups. In a copy of a folder whose `results.jsonl` ended after 20 of its 102 lines, `results` printed those 20
and exited 0. A copy onto a full disk can leave the file empty. Only `audit` noticed.

Cause: Nothing but `audit` compared the lines with the status.

Fix: A reader that comes to the file's end refuses it if the status counts more.

Test: `tests/cli/test_run_folders.py`.

Cost: `results` has printed the lines that there are by the time it exits with 2. `audit` of such a folder exits with 2, as for other damage, and not with 1.
