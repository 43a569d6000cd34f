# An `init --store` or `restore --store` that failed could not be run again

Kind: a broken promise. Status: fixed.

Found by a model acting as a tester of 0.8.0. After a dropped connection or a missing right, the second run said that `ca.pem` was in the way.

**Cause.** The folder was written before the whole copy, and nothing marked it as unfinished.

**Fix.** The folder is written inside the transaction, just before its commit, so most failures leave none. It holds `unfinished.json` until the barrier has passed. The same command then keeps its keys and tokens, and writes the schema or finds it there. Half of a folder is deleted, since no schema can have landed for it.

**Test.** `test_an_interrupted_init_is_finished_by_the_same_command` in `tests/cli/test_database.py`, at four steps.

**Cost.** A folder that cannot be written is found out only after the copy.
