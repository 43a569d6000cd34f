# The first backup after an upgrade replaced the only way back

Kind: lost data. Status: fixed.

Found in tests of upgrades. With a nightly `cluster backup --out nightly.zip`, the first run of 0.7.0 replaced the backup of 0.6.0, exited with 0 and said nothing.
0.6.0 refuses the new file, and the upgraded disks too, so nobody could go back.

Cause: a backup replaced any earlier one of the same cluster that held no more commits. The format was not weighed.

Fix: before it replaces a backup of another format, the command copies that to `nightly.format4-1.zip`, or the next free number, and says so. If the copy fails, nothing is replaced.
Refusing was the other choice, but an unattended job would then have made no backups after an upgrade. Renaming would leave the name empty if the command were killed.

The fix's tests found that a link under the copy's name, to the backup itself, passed for a copy, so the old backup was lost. A dangling link or an unreadable file there failed the backup.
Such names are now passed over (`test_a_link_is_no_copy_of_an_earlier_release_s_backup`). A name too long for the suffix, or a disk with no room for the copy, fails the backup and keeps the old one.

Test: `test_an_earlier_release_s_backup_is_kept_beside_the_new_one` in `tests/service/node/test_replacing_backups.py`. The real 0.6.0 accepted the kept file for a restore.

Cost: one more file for each name and upgrade, until the operator deletes it.
