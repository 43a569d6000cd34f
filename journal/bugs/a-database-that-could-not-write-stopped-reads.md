# A database that could not write answered no reads

Kind: a broken promise. Status: fixed.

Found by a model that reviewed 0.8.0. On a read-only primary, or with an error of a full disk injected, every read failed. A deletion raised `StoreFull` though it had landed.

**Cause.** Each read ends in a barrier, which wrote to a table. One call's error also failed its whole batch.

**Fix.** The barrier is an empty logical message, which goes only to the log and is allowed in a read-only transaction. A full disk fails only the call that met it. A primary that restarts while it is read-only is still given its new era, which is one row.

**Tests.** `test_a_read_only_primary_answers_reads_and_is_not_ready` and the one after it in `tests/store/test_postgres.py`.

**Cost.** Logical subscribers that ask for messages now get the barriers as such. They used to get them as rows.
