# A removed node's key still opens the store

Kind: security. Status: fixed.

Found by reading the project's own docs and journal. After `cluster remove n3`, n3's certificate still completed a request to another node's etcd.

Cause: etcd and the supervisors accepted whatever the cluster's authority had signed.

Fix: The ledger holds the serial numbers of each node's certificates. A node notes its own when it first serves, and each change of the nodes notes those in the operator's folder.
That covers a cluster of 0.4.0, which issued them again at each change. Now a node keeps one. Each node lists those of removed nodes in `withdrawn.crl`, which etcd's two ports and the
supervisor go by. `cluster remove` returns once the working nodes have done so, or after 10 s. The supervisor answers such a key with the reason, so a removed node still stops by itself.

etcd 3.4.23 reads the list at each handshake, goes by serial number alone, and does not check its signature. So a node can write it without the authority's key.
While the file is missing or garbled etcd refuses everybody, so it is checked before each start.

Wrong guess: that an existing cluster needs a new authority. The only old certificates that left the operator's machine are those that nodes run on.

What it does not cover has [a file of its own](removed-folder-keeps-some-access.md).

Cost: Each new connection to etcd reads a small file, and a supervisor takes 0.1 s longer to start.
A removed node that still runs 0.4.0 can learn of that only from a store. Once all others are upgraded it stays up and answers 503, until its operator stops it.

Test: `tests/service/node/test_withdrawn_keys.py` and `tests/cli/test_node_keys.py`.
