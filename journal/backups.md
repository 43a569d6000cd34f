# Backups that can be trusted

Up to 0.4.0 a backup was `etcdctl snapshot save` from one node, or a copy of one file. It believed that node, had no time
limit, and held a read open in etcd for as long as it took.

## From running nodes

An entry of etcd's history never changes, and is the same on every member. So a backup asks two nodes for their lists and
values, as a joining node does, in rounds, until each has given all that it listed. It reduces each copy to what compacting
just before a common revision would leave, and compares them key by key. A value that passes its checksum wins, and then the
majority. It writes a fresh file, which is an ordinary snapshot.

| Option | Why not |
| --- | --- |
| A time limit on `etcdctl` | A command that is paused cannot enforce it, and the node would go on holding its read. |
| Range reads at one revision | History is compacted after 10 s. |
| Compare the snapshot with another member's `HashKV` | It depends on when each was compacted, and does not say which side is wrong. |
| Refuse if a record is damaged everywhere | One bad record would end all backups. Such a backup is written, but replaces nothing and exits with 1. |

## From a disk

The store's file lags the log. `--force-new-cluster` would drop the entries after the last one that the log notes as committed,
and that note is written late. So `salvage.py` applies every later entry itself: puts, deletions, guards, and the refusal of
writes under an alarm. A test puts an early file back under a log of 120 random commits, and gets etcd's own keys and revisions.

Our first advice was to restore the disk with the highest position. That is wrong: a leader that was cut off has a longer log
of writes that nobody saved. Backups are ordered by term first, as Raft orders logs. If only that leader's disk is left, its
backup holds results that were never acknowledged, which [may need new positions](bugs/from-disk-reuses-positions.md).
