# A node whose log nobody reads deletes its store and stays down

Kind: hang. Status: fixed.

Once the program that reads a node's log has ended, as in `fabricsearch node n1 2>&1 | tee log`, the node can never start
etcd again. It takes that for damage, leaves the cluster and deletes its sound copy of the store.

Found in tests of the operator's tools. On three nodes, the reader of n2's log was killed, and later n2's etcd. Within
8 s n2 had no store on its disk. It stayed up, so nothing restarted it, and said "its etcd member ended: the node's log says why".
The loss of one more node then stopped the cluster. With the reader alive, n2 served again at once.

There are two causes. `spawn` in `service/node/host/children.py` lets etcd inherit standard error, etcd writes there as it starts, and a Go program
ends on a broken pipe there. And `decide` takes any three ends of etcd in a row for a damaged store, whatever ended it.

The test is in `tests/cli/test_operator_faults.py`.

The fix gives etcd a pipe of its own, which a thread of the node passes on. On three nodes, n2 then served again and kept its store.
