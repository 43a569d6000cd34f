# After a loss of power, a changed last revision outvotes the sound node

Kind: wrong answer. Status: fixed.

Found in tests of the core, on three real nodes, with `python -m validation.damage_in_an_outage revision 15000 lagging`. One node was far behind when the others lost power.
One bit raised the revision of the last entry on the node with the newest log. The two that started disagreed, and the third took neither's store for a while.
In one run of two, all three then ended on the damaged node's revisions, a million ahead. Results that were only in the log would have changed their positions, but that run had none.

Cause: etcd counts on from its last entry. That entry fails its check, but an entry that is in dispute is no evidence against its node. How the tie was then broken was not traced.

Fix: Only a compaction leaves gaps among revisions. So a stopped store whose last revision follows neither the one before nor its compaction is damaged (`service/node/etcd_files/tables.py`), and is fetched anew.

Cost: A node that starts or stops its member reads the keys of the history since the last compaction. A lone node does not.

Test: `tests/service/node/test_damaged_tables.py`.
