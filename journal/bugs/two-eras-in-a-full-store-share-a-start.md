# Two eras in a full store are recorded as one

Kind: broken promise. Status: fixed.

A lead from tests of the nodes, from reading, and then shown on a real lone node that was rebooted twice. The second era's record had the first one's start. By that record, a node that took part only in the first has forked, and stays out. Tests of the core showed that on three nodes, after two right `trust`s on full disks.

Cause: A full store takes no record, and the later one went back to the first entry after the last era on record.

Fix: Each era that begins in the log gets a record of its own. One that is already over has no jump, since nothing was saved in it.
[A role notes its start](wrong-trust-in-a-full-store-drops-the-last-copy.md) meanwhile, since that may leave the log before there is room.

Cost: None.

Test: `test_each_era_of_a_full_store_is_recorded_where_it_began` in `tests/service/node/test_own_records.py`.
