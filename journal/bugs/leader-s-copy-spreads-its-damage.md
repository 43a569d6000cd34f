# Damage that no checksum covers wins if the leader sends its copy first

Kind: loss. Status: fixed.

Found by the author of [the check of fetches](fetched-damage-outvotes-the-whole-copy.md). A node of three is away for over 5,000 commits, with no reboot. Meanwhile a bit changes in a key on the leader.
When the node returns, etcd sends it the leader's file, and the two outvote the whole copy. `python -m validation.damaged_leader key` shows it on real nodes.

Cause: etcd takes that copy by itself, and the member votes as soon as it has. A small one arrives before the supervisor sees it.

Fix: The member cannot take a copy. etcd renames the file when it has arrived, before Raft hears of it (`SaveDBFrom`), and renames nothing else in that folder as it runs.
The supervisor has the kernel kill it at that rename (`service/node/storage/copy_gate.py`), so this holds even while the supervisor is paused. The member's store and log are untouched, and its disk stays proven.
The node then fetches into a copy of its own store, checked against a second peer. If the majority is lost meanwhile, it starts again on its own disk.

It takes the leader's copy only if there is no majority to fetch from, or after eight fetches that were outrun. The store is marked first. A marked store counts against no other, in a comparison or a fetch.
The mark goes once every key has been compared with a majority besides that node. If they dispute one, the copy is given up. So the whole store is never outvoted,
but [such a copy could still confirm the leader's damage](needed-copy-confirms-the-leader-s-damage.md), and is no longer taken for want of a majority.

Wrong guesses: that a copy can only be noticed after it is in use, and that fetching in its place has to give up the proof of the disk.

Cost: A node that was that far behind restarts its member once, and compares all of its values. With 300 MB stored on a busy machine, it served after 6 to 7 s, where it took 3.5 s.
Where the majority needs the copy, it took 12 s where it took 4 to 6 s, and saving waits for that.
A kernel without dnotify leaves only the supervisor's look every 0.1 s, and the node logs that.

Test: `tests/service/node/test_leaders_copies.py` and `test_decide.py`.
