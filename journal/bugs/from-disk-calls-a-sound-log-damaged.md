# A backup from a disk calls a sound log damaged

Kind: broken promise. Status: fixed.

`cluster backup --from-disk` refuses every sound disk as damaged if any member started after the store's last write. That is so
after a restart while the disks are full, or when the nodes die within a second of a start. It is the last way to save a lost cluster's data.

Found in tests of the operator's tools, in unreleased code. Three nodes had full disks, and one was restarted. All three disks then gave
"is damaged: Error parsing message with type 'Request'", and 0.4.0's command backed one up. Without the restart, all three were backed up.

A member announces itself in the log with a request of etcd's version 2, whose fourth field is JSON. `_requests_after` in
`service/deploy/salvage.py` reads every entry as one of version 3.

The test is in `tests/service/node/test_backups_of_disks.py`.

The fix: an entry with a path, which only a request of version 2 has, is passed over. It costs nothing.
