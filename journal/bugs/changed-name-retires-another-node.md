# One changed bit in a node's name retires or replaces another node

Kind: loss. Status: fixed.

A lead from tests of the nodes, from reading: a `~retired/` key that changes from n1 to n3 stays in `member.json` for ever.
The search for the same mistake found a worse one in the ledger's roles. With `n2/n4` changed to `n3/n4` in one running member's file, the ledger named n3 as the node that n4 is to remove. Both were shown on real nodes, up to that reading.

Cause: Both were read from one member. Roles are checked only when a store is opened, and no scrub compares them. A node also merged the retirements that it remembered into those that it read.

Fix: Retired keys are [confirmed like eras](changed-era-revision-shifts-positions.md). The ledger takes a list of roles only if it includes a second voter's. My first rule, that the two be equal, kept two nodes down where one had lost roles, as an older test showed.
A node saves the cluster's retirements as they are, and so drops a wrong one.

Cost: `add`, `remove` and `replace` must reach two voters, unless there is only one.

Test: `test_a_changed_name_on_one_node_retires_and_replaces_nobody` and `test_a_node_forgets_a_retirement_that_the_cluster_does_not_have` in `tests/service/node/test_own_records.py`.
