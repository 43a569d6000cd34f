# With one of three nodes gone, a reboot of another stops the cluster until `cluster trust`

Kind: hang. Status: open.

Found by the tester of nodes. Two nodes ran on sound disks, and neither served.

Cause: They see the same whether the rebooted disk is sound, or has forgotten a result that only the absent node shares.

Fix: None is possible without risking that result: see [the redesign](../keeping-a-member-s-identity.md). `trust` was made as safe
as the disks in sight allow.

Test: `tests/service/node/test_decide.py`, expected to fail.
