# `can-stop` and `/readyz` allow a stop that ends the quorum

Kind: broken promise. Status: fixed.

Found in tests of the nodes. etcd's peer port was cut between the two followers of three. `can-stop` let the leader stop, and the two elected none.

Cause: Only the supervisors' links were checked. Followers send each other nothing, so the cluster worked until the election.

Fix: Asked for its links, a node tries every other member's peer port, and a quorum must reach each other on both ports. That is done on demand, so the answer is fresh and an idle cluster does no more.

Cost: The answer takes 1 s longer while a peer port hangs.

Test: `test_no_node_can_stop_if_the_other_two_lack_raft_s_link` in `tests/service/node/test_can_stop.py`.
