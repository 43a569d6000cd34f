# Starting one host with another node's folder stopped the whole cluster

Kind: hang. Status: fixed.

Found in tests of the operator's tools. 0 of 8 writes succeeded at the two untouched nodes.

Cause: It had the live member of its name removed.

Fix: A held node takes no step until its own random word comes back from its address, to itself or to a peer. If another process
answers there, it exits with 2.

Test: `tests/service/node/test_members.py`.
