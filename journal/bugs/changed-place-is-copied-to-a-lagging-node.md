# After a loss of power, a lagging node copies a changed place in the log

Kind: loss. Status: fixed.

Found by reading, by the author of [the fix for lagging nodes](lagging-node-can-side-with-a-damaged-one.md). One node is behind the others' last snapshot when they lose power.
On the node with the newest log, a bit changes in the number that says how far its store has applied the log. The number stays within the log. The lagging node copies it,
so two members apply some entries twice, or skip them, and outvote the third. A lone node does the same by itself. `python -m validation.damaged_leader place` shows it on real nodes, with a place that has moved ahead.
One that moved back did no harm there, since the servers guard their writes.

Cause: The number has no checksum, and sound stores differ in it, so a second peer cannot confirm it.

Fix: The node's own log confirms it (`service/node/etcd_files/place.py`). The entry that made the store's last revision is there, under a checksum. The place lies from that entry to just before the next write,
and a stopped node puts it back there before it starts or gives anything out. The revision before the last tells entries apart that write the same.
A place stays as it is if the log does not reach back to the last write. Servers write every second, so it nearly always does.

Wrong guess: that it is enough to give the lagging node the right place. The other two may start first, and the one with the wrong place then parts from the other. The lagging node takes neither side, and nothing is saved any more.

Cost: Each stop or start reads the log's last file once more.

Test: `tests/service/node/test_places.py`.
