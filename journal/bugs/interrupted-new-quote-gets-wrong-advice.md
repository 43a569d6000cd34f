# An interrupted new quote is given advice that cannot be followed

Kind: broken promise. Status: fixed.

Found in tests of the new backups. `run --out NEW --from OLD` was killed in its first second, and run again without `--from`. It was told to
add `--from NEW`, which is refused, as that folder has no status.

Cause: The store held only the copy of the earlier campaign, which was taken for the folder's own.

Fix: The message asks for the same `--from` again. The copy is not adopted unasked, since it is deleted later, and a folder that has lost its
files looks the same.

Test: `tests/cli/test_run_folders.py`.

Cost: None.
