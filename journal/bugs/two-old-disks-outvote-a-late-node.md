# Five nodes can lose results to two old disks, if the node that has them boots late

Kind: loss. Status: fixed.

Found by the project's own journal, and shown in testing. 31 of 63 results are missing on the four that started.

Cause: Four logs cannot show that two of them have forgotten. They look the same as when nothing was written and the fifth node is
gone for good, and then four must go on.

Fix: 0.5.0 let four go on after 10 s, so that one dead machine and a power cut would need no operator. That traded a loss for a wait, which is the wrong way round.
Now every unproven disk counts as old while a node is out of sight: see [the last losses](../closing-the-last-losses.md). The same rule closes a like loss among four voters.

Cost: With one of five machines dead, two others that reboot together wait for it, or for `cluster trust`.

Test: `test_no_nodes_go_on_without_a_write_that_an_absent_one_has` and the model with two bad disks, in `tests/service/node/test_decide.py`.
`test_two_old_disks_wait_for_the_late_node_that_has_the_writes` in `test_outages.py` runs it on real nodes.
