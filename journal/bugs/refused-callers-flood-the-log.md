# Callers with no token can fill a server's log

Kind: security. Status: fixed.

Found in tests of [the doorway](handshakes-hold-up-a-server.md). A flood of requests added about 0.5 MB a second, on the disk that the store may share.

Cause: Every request that failed, was malformed or was a `HEAD` had a line, with its whole path.

Fix: Such lines are rationed to 100 a minute: for each team, for callers without a valid token, for malformed requests, for the server's own failures and for workers that are
turned away. One more line counts the rest. A path is cut at 200 characters, and a `HEAD` that succeeds is logged as a `GET` is.

Test: `tests/service/api/test_log_floods.py`.

Cost: During a flood, other refusals of the same ration have no line.
