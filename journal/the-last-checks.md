# The last checks of 0.5.0

They ran on the source of `19e5013`, on one machine, with etcd 3.4.23.

**Clients' records against the promises.** An independent check ran real clusters with TLS, links that can be cut, and reboots that drop unsynced writes.
Four teams' clients and a worker noted all that they sent and got. The checker knows nothing of the product's code, and caught all 49 lies that were planted in its records. No promise broke.

| Nodes | Faults | Kinds | Requests | Results |
| --- | --- | --- | --- | --- |
| 3 | 29 | Mixed | 5,525 | 10,948 |
| 5 | 36 | Mixed, in a storm | 6,201 | 10,077 |
| 3 | 29 | Changed bits, kills, pauses and reboots | 5,957 | 13,282 |
| 3 | 6 | A full store, among faults of nodes and disks | 10,494 | 30,062 |
| 3 | 2 | Sharp outages and swapped disks | 5,588 | 9,164 |
| 5 | 2 | The same | 4,746 | 9,990 |

These runs keep clear of the known losses in the README. They leave out backups, upgrades, changes of nodes, clock jumps and slow disks, and judge no times, since the machine was busy.
Between 18% and 46% of their requests got no answer. One `faults run members` on the same commit covered a backup, its restore and changes of nodes, and kept every promise.

**The scripts of the bugs that were known in 0.4.0.** Of 190, 182 find the product right. Four still show open bugs:
[two old disks](bugs/two-old-disks-outvote-a-late-node.md), [a rolled-back machine](bugs/rolled-back-machine-passes-as-current.md),
[a majority that waits](bugs/majority-waits-for-ever.md) and [unused seeds](bugs/seed-afresh-after-lost-disks.md).
One objects that the recommended wiring may be much slower than the fastest, which is meant, where that trains for less.
Three cannot tell, because their set-up no longer works: nothing passes one's budget, one looks for `etcdctl`, and one cannot fill the store to its quota.
