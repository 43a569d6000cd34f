# The first backup after an upgrade replaced 0.8.0's, which was the only way back

Kind: lost data. Status: fixed before it was released.

Found by a model that tested the operator's tools across the upgrade. 0.9.0 wrote over `monday.zip` with no copy, and 0.8.0's servers then refused the restored store for ever.

Cause: a store refuses earlier releases by its release, but a backup is copied aside by its format, which had not been raised. For the same reason 0.8.0's `node` did not refuse an upgraded folder.

Fix: folders and backups have format 7. `test_each_release_s_backups_have_a_format_of_their_own`, in `tests/service/node/test_replacing_backups.py`, fails in any release that keeps an earlier one's format.
