# If all nodes reboot in the middle of an upgrade, they may wait until the rest are upgraded

Kind: hang. Status: open.

Found by the tester of servers and workers, in `validation.history --upgrade-from` with seed 7702. All nodes ran on sound disks, and none served for two minutes.
That breaks `resumes`. It repeated without load, with one of three nodes upgraded and with three of five, though not at every reboot. With all upgraded it did not.
Upgrading the rest ended it in 2 s, as [operations.md](../../docs/operations.md#upgrading) advises. The history found nothing lost.

Cause: under 0.4.0 the majority with the newest logs starts, each node by itself, and the rest wait for it. An upgraded node starts only once it has seen all members stopped.
So if it is one of that majority, and an old node has started first, each waits for the other.

Fix: none was tried. A running member's log may still grow, so taking it needs a safety argument of its own. The waiting node's status now says to upgrade the rest.

Test: `tests/service/node/test_decide.py`, expected to fail. `validation/all_reboot_in_an_upgrade.py` showed it in two of three runs, and needs 0.4.0's command.
