# A backup replaces the last copy of what an old disk forgot

Kind: loss. Status: fixed.

Found in tests of the new backups. A lone node was started on a copy of its disk that lacked a campaign. A backup over the file that held that
campaign was refused at first. Once the store had made as many commits again, it went through with status 0.

Cause: The guard compared the numbers of commits, and heartbeats alone make those up.

Fix: Such a start makes positions jump. A file whose position the cluster has jumped over is kept. A backup of 0.4.0 notes no position, so it is unpacked to find that.

Test: `tests/service/node/test_replacing_backups.py`.

Cost: Replacing a backup of 0.4.0 reads it once more. While a node has yet to be upgraded, positions do not jump, and only the numbers of commits are compared.
