# The first node of a grown cluster serves alone on a disk from before it grew

Kind: loss. Status: fixed.

Found in tests of the core. A lone node's folder and data were copied, and the cluster grew to three. After a loss of power that node started first, on the copy. It denied 37 known results, and saved 41 that the cluster then lacked. It stopped once the others called.

Cause: A rebooted lone node starts by itself, and everything that named the other nodes had gone back with the disk.
Until a peer calls, that node's disk, memory and network are exactly those of a lone node that never grew. Nothing done while growing can help, such as retiring its identity, since the copy is older.
So without a witness outside its disk, a lone node can resume by itself or be given peers, but not both.

Fix: It resumes by itself, and gets peers only where there is a witness.

- A node that runs from the operator's folder also reads the plan there, and waits for any node that this names.
- `add` gives a lone node a peer only if it runs from that folder, at a loopback address. Then a machine that goes back takes all nodes with it. Any other grows by a restore, whose new certificates shut the old disk out.
- The same holds for a cluster that has shrunk to one node, and for a `replace` that would leave one of two nodes alone for a while.
- Older releases grew any lone node. So a lone node with such a release's folder, no witness and no proof of its disk waits for `cluster trust`, once.

| Rejected | Why |
| --- | --- |
| Every lone node waits for `trust` after every reboot | Campaigns would not resume, and the word would become a habit. |
| Listen for peers before starting | They may be down for any time. |
| Tell a copy by its inodes | A disk's snapshot has the same. |
| An option of `add`, by which the operator says that no copy exists | A forgotten snapshot would still lose results. |

A snapshot that brings back an older release's program too still behaves as that release did. The changelog says to delete those.
A lone node also [moves](lone-node-is-told-to-add-a-node.md) only by a restore.

Cost: A lone node on a machine of its own grows only by a backup and a restore. That stops it, gives the teams a new `ca.pem`, and ends bare positions.
If it is rebooted between its last run of an older release and its first of this one, it needs `trust`.

Tests: `tests/service/node/test_growing_from_one.py`.
