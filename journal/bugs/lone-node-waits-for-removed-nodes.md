# A lone node waits for nodes that were removed in a full store

Kind: hang. Status: fixed.

Found in tests of the operator's tools, in unreleased code. Two of three nodes were removed while the store took no writes. After each later reboot the third waited to compare logs with them, until `cluster trust`.

Cause: A full store records a removal as a role, not as a key. A node remembered only the keys, and a lone node waits for any node of its folder that it does not know to be removed.

Fix: It remembers both kinds.

Test: `tests/service/node/test_members.py`.

Cost: One more call when the members change.
