# `cluster trust` names no way out for a node whose fetch was cut short

Kind: hang. Status: fixed.

A lead from tests of nodes. A rebooted node fetches into its own store, and the leader dies meanwhile. `cluster trust` of that node said only that it had no data to trust.

Cause: The refusal is right, since that store is unfinished. But it did not say that `trust` of the remaining node lets the two go on.

Fix: It says to name another node.

Cost: None.

Test: `test_trust_is_refused_where_it_is_known_to_be_wrong` and `test_trust_of_its_peer_lets_a_node_finish_its_fetch` in `tests/service/node/test_decide.py`.
