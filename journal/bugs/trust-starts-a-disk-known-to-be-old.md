# `cluster trust` started a disk that the node could know was old

Kind: loss. Status: fixed.

Found by the project's own journal, and shown in testing. 31 of 95 results were gone.

Cause: It asked only that there be a log.

Fix: It starts the nodes in sight on the newest of their logs, and is refused if any has seen commits beyond that, or if the named
node's log is behind its own mark. The cost is that a majority must be in sight when it is run.

Test: `tests/service/node/test_outages.py`.
