# A server that vanished in a commit stopped all writes

Kind: a hang. Status: fixed.

Found by a model acting as a tester of 0.8.0. A link went silent with only a commit's last five bytes undelivered. The other servers saved nothing for 90 s, and `/readyz` stayed 200.

**Cause.** `commit_if` was a function, which locked `head` during the protocol's Execute. PostgreSQL commits at the Sync that follows, and waits for that for as long as the connection lasts.

**Fix.** It is a procedure, and commits by itself. A new era and the upgrade are each sent as one message. So no lock is held while the database waits for a server, and no timeout is needed. Sessions also turn on the database's own keepalives, so that a lost backup's snapshot ends in half a minute.
Ending the backend that holds the lock would have worked too, after a stall of every server.

**Test.** `test_a_server_that_vanishes_in_a_commit_holds_no_lock` in `tests/store/test_postgres.py`.

**Cost.** None was measured.
