# With one of three nodes gone, a reboot of another stops the cluster until `cluster trust`

Kind: hang. Status: open.

Found in tests of nodes. Two nodes ran on sound disks, and neither served.

Cause: They see the same whether the rebooted disk is sound, or has forgotten a result that only the absent node shares.

Fix: None is possible without risking that result: see [the redesign](../keeping-a-member-s-identity.md). `trust` was made as safe
as the disks in sight allow. Five nodes served 2.4 s after such a reboot, and three 5.0 s after it once `cluster replace` had named the dead one.

It is one of the [limits](../../docs/guarantees.md#other-limits) of the fault model.

Test: `test_an_old_disk_and_a_lagging_member_wait_for_the_third` in `tests/service/node/test_decide.py` holds it to waiting.
`test_two_of_three_go_on_by_themselves_after_one_of_them_reboots` in `test_waits_for_trust.py` is expected to fail.
