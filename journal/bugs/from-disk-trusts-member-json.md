# `--from-disk` refuses a sound disk, or takes another cluster's, on the word of `member.json`

Kind: broken promise. Status: fixed.

Found in tests of the new backups. With `member.json` zeroed, the last disk could not be backed up, though a node starts on such a folder. With
one cluster's `member.json` beside another's `etcd` folder, the store was labelled as the wrong cluster's, with status 0.

Cause: That file alone said whose the data was.

Fix: The cluster's id in the Raft log decides. The file counts only if the log cannot be read.

Test: `tests/service/node/test_backups_of_disks.py`.

Cost: None.
