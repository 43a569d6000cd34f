# After a loss of power, a lagging node copies a changed place in the log

Kind: loss. Status: open.

Found by reading, by the author of [the fix for lagging nodes](lagging-node-can-side-with-a-damaged-one.md). One node is behind the others' last snapshot when they lose power.
On the node with the newest log, a bit changes in the number that says how far its store has applied the log. The number stays within the log. The lagging node copies it,
so two members would apply some entries twice, or skip them, and outvote the third. The test shows the copying. The outvoting was not run on real nodes.

Cause: The number has no checksum, and sound stores differ in it, so a second peer cannot confirm it. An entry need not make a revision, so revisions only bound it.

Two fixes were weighed, and neither was built:

- Refuse a place that does not fit the second peer's place and revision. That misses a change in the lowest bits, and does not say which peer is wrong.
- Have a node that cannot keep its own store wait for the other two to start. A wrong place then shows as a difference between their stores. But they may need it to start,
  and a report does not yet say whether a node can keep its store.

Test: `tests/service/node/test_uncompacted.py`, expected to fail.
