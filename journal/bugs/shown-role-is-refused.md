# Commands refuse half of the roles that the shortlist shows

Kind: broken promise. Status: fixed.

Found in tests of the new advice. `export out likely-best-value` said that there is no such file, though the manual says that a role
in the shortlist names a wiring. So did `as-fast-for-less`, the leanings, and any role typed with spaces as it is shown.

Cause: The arguments' pattern listed six roles. Fix: It lists all, with hyphens or spaces. `alternative` is refused if several have it.

The test is in `tests/cli/test_names.py`. It has no cost.
