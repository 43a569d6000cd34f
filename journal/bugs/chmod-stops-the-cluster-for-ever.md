# `chmod -R` on one node's data stopped a cluster for as long as a third node was away

Kind: hang. Status: fixed.

Found by the project's own journal, and shown in testing. Neither node served a minute later.

Cause: The proof went by a file's change time.

Fix: A running member is asked for its position after the change, and restarts if its log reaches that. A member that was seen to
stop has its log's exact end in the mark. A node that was killed and then had its files' modes set is still held. The cost is one
restart of etcd.

Test: `tests/service/node/test_outages.py`.
