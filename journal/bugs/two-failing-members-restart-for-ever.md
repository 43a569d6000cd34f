# Two members that keep ending are restarted for ever beside a sound third

Kind: hang. Status: fixed.

A lead from tests of servers and workers, shown on real nodes. Two stores each had an entry that etcd could not decode. Both members ended at every start, and nothing served.

Cause: A failing member fetched only beside a majority, and logs were compared only for a node that was held.

Fix: If failing members leave no majority, and enough nodes are in sight to compare logs, a failing one holds its disk. It takes a new log, and everything if that does not help.
The node with the newest log does not, nor one on a full disk, nor any if no sound node is in sight.

Cost: None.

Test: `tests/service/node/test_damaged_tables.py` and `test_decide.py`.
