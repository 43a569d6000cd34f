# A campaign that was cancelled in the queue cannot be archived

Kind: broken promise. Status: fixed.

Found in tests of the core, by reading. On a cluster of one server with 34 campaigns, the last was cancelled while it waited. Archiving it got 503,
"still being repacked", after 20 s, and would have until its turn came.

Cause: Only a repacked campaign can be archived, and its owner repacks it. Servers give out campaigns without reading their states, so an ended one waits like any other.

Fix: The server that is asked to archive a waiting campaign that has ended takes it at once. Repacking starts no breeder process. The same request then took 6 s, on a cluster that had just started.

Test: `tests/service/core/test_sharing.py`.

Cost: None. Until it is archived or has its turn, a cancelled campaign still counts among those that wait.
