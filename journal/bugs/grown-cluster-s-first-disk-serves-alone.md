# The first node of a grown cluster serves alone on a disk from before it grew

Kind: loss. Status: open.

Found by the tester of the core. A lone node's folder and data were copied, and the cluster grew to three. After a loss of power that node started first, on the copy. It denied 37 known results, and saved 41 that the cluster then lacked. It stopped once the others called.

Cause: A rebooted lone node starts by itself, and everything that named the other nodes had gone back with the disk.

Fix: None was found that keeps what users have. Until a peer calls, that node's disk, memory and network are exactly those of a lone node that never grew and was rebooted, which must resume.
Nothing done while growing can help, such as retiring its identity, since the copy is older. That leaves two ways, and neither was taken:

- Every lone node waits for `cluster trust` after every reboot.
- `add` refuses a lone node, which then grows only by a restore, with new certificates.

An operator can take the second way already, or delete the first node's snapshots on growing. A node whose own folder did not go back, as with `--data` on another disk, waits for the others.

Test: `test_a_folder_and_disk_from_before_the_cluster_grew_do_not_serve_alone` in `tests/service/node/test_eras.py`, which is expected to fail.
