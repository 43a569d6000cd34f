# A node that is far behind can fill its log from a forked peer

Kind: hang. Status: fixed.

A lead from tests of nodes, shown only by a test of the rule. Three of five nodes go on after a wrong `cluster trust`, without one that holds further commits and one that is far behind.
The late node refuses the new leader's copy, and then sees only the forked node. It took that node's entries, so its own log would fork too, and it would stay out until the operator emptied it.

Cause: A log was known to have forked only if a node in sight had the new era on record.

Fix: The late node has heard the leader's term, which tells the era. It takes no entries from a log of an earlier one.

Cost: If the only longer log is of an earlier era and has not forked, the node starts once more, and fills its log after the next election. That took about 3 s on real nodes, and can follow a right `cluster trust` too.

Test: `test_a_node_takes_no_entries_from_an_era_before_that_of_the_leader_that_outran_it` in `tests/service/node/test_decide.py`.
