# `score` tries for an hour, where other commands give up after 20 s

Kind: broken promise. Status: fixed.

Found in tests of clients. With no worker, it printed "Still trying" and went on.

The cause: one long patience covered both long work and failures. The fix: it has the client's patience, which starts afresh, up to five times, after
an attempt in which the server gave signs of life for long. So `score` on a cluster that has no worker yet fails after 20 s.

The test is in `tests/service/api/test_once.py`.
