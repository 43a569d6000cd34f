# With all its disks replaced, a restored cluster can come back as itself, on the old backup

Kind: loss. Status: open.

Found by the tester of the operator's tools. It lacked 1,112 of 1,367 results, and nothing said so then.

Cause: Unused seeds on new machines look just like a first start. Nothing that survived says otherwise.

Fix: Only in part. Any command that reaches the cluster deletes the operator's seeds, a machine that has served never founds
again, and each founding of a restored cluster jumps to fresh positions. It remains if all machines are new and their folders are
from before any such command. A founding command that the operator must run would close it, but every script that follows 0.4.0's
manual would then hang, so it was not done.

The tester of the new recovery looked again, and found no other way: the two starts have the very same files. Seeds that expire would rest on clocks, and
would not help within their time. Each node now logs a warning when it forms a cluster from a backup, since it cannot tell a second time from the first.

Test: `tests/service/node/test_members.py`, expected to fail.
