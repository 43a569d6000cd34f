# An emptied node never rejoined once its first peers had been replaced

Kind: hang. Status: fixed.

Found in tests of nodes. It advised a restore while two nodes served.

Cause: It knew only the nodes in its first folder, and nobody called it.

Fix: Every node calls every other once a second and says where it is, and keeps the members in its own folder too.

Test: `tests/service/node/test_members.py`.
