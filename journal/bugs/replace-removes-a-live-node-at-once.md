# `cluster replace` silently removes a sound node that is defragmenting

Kind: broken promise. Status: fixed.

Found in tests of the operator's tools. Run during a node's turn to defragment, `replace` retired it at once and printed what it always does. Two voters were left.

Cause: One failed call to that node's member meant that the node was down.

Fix: A voter stays if its supervisor answers, or any node reaches its member, within 10 s. If too few nodes answer to tell, the command fails. It prints whether the node keeps its vote or was removed.

Cost: Replacing a dead node takes 10 s longer.

Test: `test_a_node_that_is_away_for_a_moment_keeps_its_vote_when_replaced` in `tests/service/node/test_operators_word.py`.
