# `--out new/` writes a file called `new`

Kind: broken promise. Status: fixed.

Found in tests of the clients, with `export --format bom`. `init new/` did the same, and `report`, `archive` and `cluster backup` took their names in the same way.

Cause: The argument became a `Path`, which drops the last slash.

Fix: A command that writes one file refuses such a name, with status 2. An export of several files takes it as their folder, as before.

Test: `tests/cli/test_destinations.py`.

Cost: None.
