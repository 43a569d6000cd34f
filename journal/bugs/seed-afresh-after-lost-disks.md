# With all its disks replaced, a restored cluster can come back as itself, on the old backup

Kind: loss. Status: fixed.

Found in tests of the operator's tools. It lacked 1,112 of 1,367 results, and nothing said so then.

Cause: Unused seeds on new machines look just like a first start. Nothing that survived says otherwise.

Fix: The two starts have the very same files, and seeds that expire would rest on clocks. So the nodes of a restored cluster wait for `cluster found`, which
the operator's folder records and does not repeat: see [the last losses](../closing-the-last-losses.md). 0.5.0 had left that out because scripts that follow its manual would hang.

Cost: Such scripts need one more line. `cluster up` gives the command by itself.

Test: `test_a_cluster_that_has_lost_every_disk_stays_down` in `tests/service/node/test_members.py`.
