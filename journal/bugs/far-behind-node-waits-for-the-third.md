# With one of three nodes gone, another that is behind all logs waits for it or for `cluster trust`

Kind: hang. Status: open.

The price of [not confirming the leader's damage](needed-copy-confirms-the-leader-s-damage.md). A node is away until the others' logs no longer reach back to it, and
a second node goes down before it has caught up. A log on disk holds at least the last 64 MB of writes, which is only seconds at peak load. One that was just fetched holds
less. Saving waits until the third node is back, or until the operator runs `cluster trust`, as the status says.

Under the load of `validation.history`, on a crowded machine, the log grew by 0.07 to 0.18 MB a second, so the node must be away for 6 to 15 minutes at least. It must also not have
rebooted, or it would wait in any case, as under 0.4.0. After four absences of 2.5 to 5 minutes, each ended as a second node was killed, the two served in 5 to 35 s. Under 0.4.0 it took 6 and 8 s.

Cause: One store alone holds what was written meanwhile, and most of its keys have no checksum. The two nodes see the same whether that store is sound or not.

Fix: None was kept. etcd's index is a second copy of the keys only if it has not restarted.

Longer logs were built (`experiments/kept_logs`). While a node is away, the others keep up to 1 GB of the log files that etcd has deleted open, and give entries from those. No start reads them.
On three real nodes and crowded cores, one that had missed 900 MB then served after 100 s, with nothing lost. By the rates above, 1 GB is an absence of 1.5 to 4 hours.
But it only moves the limit, and any restart of the last peer drops the files. The late node's supervisor peaked at 1.1 GB and its etcd at 2.3 GB, since both read all that it lacks at once.
A node with less memory, disk or quota than that takes would fail in the middle of a recovery, where today it waits with its data whole. Those cases were not tried.

A checksum of every key had been named as the cure, and would be unsafe. One changed bit in a leaf's count hides saved records, and leaves the tree readable and every other record as it was.
A test shows that on a real member's file. Such a copy would pass every checksum, and the two nodes would then confirm to each other that a saved result does not exist.
Only a digest of the whole store shows what is missing. etcd keeps none, and computes its hash from the same file. One that every commit updated would make all commits contend for one key.

It is one of the [limits](../../docs/guarantees.md#other-limits) of the fault model.

Test: `tests/service/node/test_decide.py` holds it to waiting. `test_leaders_copies.py` shows both ways out on real nodes. `test_waits_for_trust.py` has the expected failure, and the hidden records.
