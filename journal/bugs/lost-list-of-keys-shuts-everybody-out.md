# A node whose list of withdrawn keys is lost refuses every new caller

Kind: hang. Status: fixed.

Found in tests of the nodes' fixes, on a real lone node with TLS. Its `withdrawn.crl` was deleted while it ran, as a tool does that keeps the folder equal to the operator's copy.
From then on `cluster status` said that no majority was working, until the node was restarted.

Cause: etcd reads [the list](node-key-never-withdrawn.md) at each handshake, and refuses everybody while it is missing or garbled. The node checked it only before starting its member.

Fix: The node checks the file once a second, and writes it again from memory.

Cost: One small read and one signature check a second.

Test: `tests/service/node/test_withdrawn_keys.py`.
