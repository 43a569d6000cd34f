# A cluster that is down to its first node takes bare positions from before a `trust`

Kind: wrong answer. Status: fixed.

Found by work that followed a lead that such a cluster refuses too many. Three nodes went on by `trust`, and two were then removed. The last one's servers were set up to take every bare position, so one from a lost history could skip results.
Tests of the operator's tools showed it through the API: a position got 409, and then 200. It now gets 409 throughout.

Cause: A node that knew of no other took every jump for a lone node's reboot.

Fix: That holds only if no node was ever retired. Otherwise each era's record decides.

Cost: Such a cluster refuses the positions from before a lone reboot that 0.6.0 recorded.

Test: `test_a_first_node_that_is_alone_again_doubts_the_positions_before_a_trust` in `tests/service/node/test_forks.py`.
