# A cluster that an older release made shuts out a node whose clock is over a year early

Kind: hang. Status: a limit.

Found in tests of the nodes. It is what remains of [a reset clock that kept the cluster down](reset-clock-keeps-the-cluster-down.md). The node now names its clock.

Cause: Releases up to 0.6.0 made certificates that are valid from a year before.

Considered: etcd has no setting to ignore the dates. A node cannot sign new ones, since only the operator's folder has the authority's key. Handing them out from there would take a new command.
Setting the clock mends it, and a restore gives certificates with no such dates.
A command for that would have the operator copy new files to every node, worker and team, which is the work of a restore. No change on the nodes can mend it, so the guarantees state it as a [limit](../../docs/guarantees.md#other-limits).

Test: `test_a_node_serves_though_its_clock_is_before_its_certificate` in `tests/service/node/test_clocks.py`, which is expected to fail.
