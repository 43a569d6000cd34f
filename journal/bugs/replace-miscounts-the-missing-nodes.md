# `replace` said "one node short" with two nodes dead

Kind: wrong answer. Status: fixed.

Found in testing on five machines. The cluster was two nodes short, and the new node could not vote until the other was replaced too.

Cause: The sentence was fixed text.

Fix: It asks the nodes, and names those that are missing, and any that holds back the new one's vote.

Test: `test_replace_knows_which_nodes_are_missing_and_which_hold_back_a_vote` in `tests/service/node/test_earlier_members.py`.
