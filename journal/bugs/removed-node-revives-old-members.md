# A removed node and old disks go on as an earlier cluster

Kind: loss. Status: a limit, since it takes three bad disks of five.

Found from reading the code, and shown on real nodes by tests of [the wait for a fifth vote](growth-that-a-node-missed-forks.md).
n3 is removed while it is down, and three nodes are added. Power fails, and n1 and n2 go back to before all that, folders included. Five nodes allow for two old disks.
If n3 is started with them, the three serve without what the five had saved.

Cause: No disk of the three knows of the removal, or of any later node.

No fix is possible on those nodes. Their disks are exactly what a plain loss of power before the removal would have left, and then they must go on.
Refusing to remove a node that is down would prevent it, but then no dead machine could be replaced. Later nodes call them if they are up, and that helps:
a second check restarted the three beside n4, n5 and n6 on real nodes, and n1 and n2 rejoined those with nothing lost. That was one run. If all three later nodes are down or cut off, nothing can tell.

A removed node that runs counts as a bad disk, so this is one of the [ways to lose a result](../../docs/guarantees.md#every-way-to-lose-a-result). With one old disk beside it [nothing is lost](../every-history-of-the-nodes.md).

What to do: Delete a removed node's folder before its machine returns.

Test: `test_a_removed_node_and_two_old_disks_of_five_do_not_go_on_as_three` in `tests/service/node/test_joining.py` is expected to fail.
