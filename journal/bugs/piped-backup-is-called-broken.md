# A sound backup in a pipe is called "not a whole backup"

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools, with `cat monday.zip | fabricsearch cluster restore /dev/stdin`.

Cause: A zip is read from its end, and the library takes a pipe for a file that is no zip.

Fix: `restore` refuses a pipe, and says to save the backup to a file. `/dev/stdin < monday.zip` works, as before.

Test: `tests/cli/test_cluster.py`.

Cost: None.
