# `replace` tells a lone node's operator to add a node, which is refused

Kind: broken promise. Status: fixed.

Found in tests of [the fix for grown clusters](grown-cluster-s-first-disk-serves-alone.md). The manual said that `replace` moves a lone node to another machine. It exited with 2 and "start a new one before it goes", and `add` refused that.

Cause: `replace` refused a lone node in 0.6.0 too. There one moved by `add` and `remove`, and that fix closed this way.

Fix: The message and the manual name the way that works, a restore to the new host.
Letting `replace` do it was rejected. A copy of the old node's disk would serve alone, at an address that the teams still list, with certificates that they accept.

Cost: A move stops the node, and gives the teams a new `ca.pem`.

Test: `test_a_lone_node_on_its_own_machine_resumes_by_itself_and_gets_no_peer` in `tests/service/node/test_growing_from_one.py`.
