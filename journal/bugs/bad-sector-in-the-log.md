# A log file that could not be read kept its node from ever starting

Kind: hang. Status: fixed.

Found in tests of nodes. It exited 31 times in 60 s.

Cause: The error was not caught.

Fix: An unreadable log counts as none, so the node fetches.

Test: `tests/service/node/test_outages.py`.
