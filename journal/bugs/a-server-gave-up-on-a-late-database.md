# A server that started before its database exited with 2

Kind: a crash. Status: fixed.

Found by a model acting as a tester of 0.8.0. After a loss of power, servers that started 20 s before the database exited within 4 s. Status 2 tells systemd not to restart them.

**Cause.** The server read the cluster's settings as a command does, before it listened, and a command's search for the primary ended in an error of input.

**Fix.** It listens first, answers 503 and the probe of liveness, and waits for as long as it takes. Commands exit with 1 if the database cannot be reached, and with 2 only if its settings or its disk are wrong.

**Test.** `test_a_server_waits_for_its_database_and_is_ready_while_it_commits` in `tests/cli/test_database.py`.

**Cost.** A server with a wrong URL or password now waits and logs it, where it used to exit.
