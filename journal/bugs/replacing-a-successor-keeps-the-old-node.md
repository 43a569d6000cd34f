# Replacing a successor that never ran leaves the old node a voter for ever

Kind: hang. Status: fixed.

Found in tests of the new recovery, in unreleased code. After `cluster replace n2` with a mistyped host, and `cluster replace n4` with the right one,
the plan had three nodes and the cluster four voters. With n2 switched off, as planned, the loss of one more node stopped it. `cluster remove n4`
likewise left n2 voting, but out of the plan and the clients' list until the next command.

Cause: The record that n2 goes once n4 votes lapsed when n4 was removed.

Fix: `replace` passes such a record on to the new node, and `remove` puts the old node back in the plan. It costs one more call.

Test: `tests/service/node/test_members.py`.
