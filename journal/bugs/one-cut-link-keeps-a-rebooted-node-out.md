# One cut link keeps a rebooted node out

Kind: hang. Status: fixed.

Found in tests of the nodes' fixes, on three real nodes with TLS. The link between the two followers was cut, and one of them rebooted. It said that no second node answered
for as long as the link was down, so the cluster had no margin. With 0.4.0 it voted after 8 s.

Cause: Since [a fetch is checked against a second peer](fetched-damage-outvotes-the-whole-copy.md), a node of three had to reach both others. Raft needs only the leader.

Fix: A node asks for the data of a peer that does not answer it through one that does (`service/node/catch_up/go_between.py`). The check is the same. The node now votes after 7 s.

Cost: Such data crosses the network twice. A node of 0.4.0 passes nothing on, so during an upgrade the wait can remain.

Test: `tests/service/node/test_fetching_faults.py`.
