# A sound lone node waits for trust, because a compaction passed its notes

Kind: hang. Status: fixed.

Found by `test_members.py` on an overloaded machine, in unreleased code. After a loss of power, a node said that the store had been compacted past its last note, and waited for `cluster trust`.

Cause: The [replay of the last keys](lone-node-s-last-keys-have-no-note.md) needs the history since the last note. Only timing ensured that: a note each 0.5 s, against 10 s of history. That failed in four ways.

| Race | Fix |
| --- | --- |
| A node keeps its old notes while it has peers. It is left alone, records that, and crashes before its next note. | It brings those notes up to date before it records the roster of one. |
| A lone node compacts before its next note. A full store keeps no history at all, and a starved node notes late. | It notes its keys before each compaction, and puts that off unless the synced notes reach its revision. |
| A new voter compacts, and the first node crashes before it has recorded that voter. | A node whose log has committed a later roster with other voters does not wait. It still mends what it can, and the voters' audit covers it, like any other member. |
| A compaction is sent before a removal, and lands after the note. Notes see etcd's file, which lags by up to 5 s, so it can pass them. | The node has etcd commit its file before that note, by opening a snapshot. Waiting for the file would delay the new roster by those 5 s. |

Rejected: dropping the notes when a peer joins. That is simpler, but cures only the first race, and by starting unchecked.

Test: `tests/service/node/test_lone_keys.py` has one for each race, with the periodic note switched off.

Cost: One confirmation of the members for each compaction, and one more note on a lone node.
