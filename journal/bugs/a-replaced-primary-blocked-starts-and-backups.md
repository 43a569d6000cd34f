# A replaced primary that was listed first blocked starts and backups

Kind: a broken promise. Status: fixed.

Found by a model acting as a tester of 0.8.0. With the old primary still running and its standbys' names emptied, each new server and backup exited with 2, and advised `--storage one-copy`, which would have taken the replaced one.

**Cause.** Commands had a search of their own, which tried hosts in turn and raised at the first that was unfit.

**Fix.** There is one search, `Finder`, which tries all hosts at once. A command gives up only when every host has failed, and then names each with its reason. `target_session_attrs` in the URL is overridden, since it would hide the standbys.

**Test.** `test_a_replaced_primary_that_is_listed_first_blocks_no_command` in `tests/store/test_postgres.py`.

**Cost.** A command briefly holds a connection to each host.
