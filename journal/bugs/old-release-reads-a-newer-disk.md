# With an old copy of the operator's folder, an older release backs up a newer disk

Kind: broken promise. Status: a limit of 0.6.0 and earlier.

Found in tests of the operator's tools. It is what remains of [an older release that restored newer data](old-release-restores-newer-data.md). The disk is not changed, but that release cannot read the newer campaigns in its backup.

Cause: 0.6.0's `backup --from-disk` reads no format from the disk. It refuses only a folder with no store, another cluster's log, or a file named `unchecked`.

Considered: This release could pose as any of the three. The older one would then call a sound disk empty, foreign or not caught up, and each invites the operator to discard it. That is worse than the bug.
The fault is in a program that has been released, so no change to this one mends it. 0.7.0 does read the format, and refuses 0.8.0's disks, folders and backups, which have format 6. The first two were tried with the released program. It is among the [ways to lose a result](../../docs/guarantees.md#every-way-to-lose-a-result).

Test: `test_a_release_that_reads_no_format_cannot_back_up_this_one_s_disk` in `tests/service/node/test_folders_of_nodes.py`, which is expected to fail. It runs today's code without the check that 0.6.0 lacks.
