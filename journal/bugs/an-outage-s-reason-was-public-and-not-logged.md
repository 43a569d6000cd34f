# Why the database refused a server was public, and missing from its log

Kind: a broken promise. Status: fixed.

Found by a model acting as a tester of 0.8.0. `/healthz` gave a caller with no token the database's address, role and error, while `/readyz` pointed to a log that lacked them.

**Cause.** The search for a primary kept its last failure for callers, and logged none.

**Fix.** It logs each host's problem when that changes. Callers get one fixed sentence.

**Test.** `test_why_the_database_refuses_is_logged_and_not_told` in `tests/store/test_postgres.py`.

**Cost.** None.

Nodes' 503s were left as they are. They can name a node and its port, but no role or other system.
