# After a loss of power, a lagging node copies a changed note of compaction

Kind: wrong answer. Status: fixed.

Found in tests of the core, by reading, and shown on three real nodes with `python -m validation.damage_in_an_outage compaction 15000 lagging`. One node was far behind when the others lost power.
One bit changed in the number that says how far the node with the newest log had compacted. It and the lagging node went on from revision 1,050,000, and the sound node from 2,000.
Results that were in the log and not yet in the store's file would have changed their positions, but that run had none.

Cause: etcd counts on from that number if it is above the last revision. It has no checksum, and the lagging node took it from one peer.

Fix: etcd notes a compaction before it begins, and again when it has finished. A store whose second note is past the first is damaged (`service/node/etcd_files/tables.py`).
Nobody copies its tables, and its node fetches the store anew. A change that stays below the first note moves no revision.

Cost: None was measured. A lone node does not check the notes.

Test: `tests/service/node/test_damaged_tables.py`.
