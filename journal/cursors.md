# Cursors: naming a prefix by its digest

## The problem

A client resumed with `after=POSITION`. A position is etcd's revision, and in three known cases one revision stood for other results than
the client had seen, so it skipped some without a word: [a wrong `cluster trust`](bugs/deposed-leader-reuses-a-position-after-trust.md), [a restore from a deposed leader's disk](bugs/from-disk-reuses-positions.md)
and [two restores at one moment](bugs/two-restores-share-positions.md). In one, 525 of 866 results were skipped. [Jumps](positions-after-a-restore.md) could not help: nothing in sight
tells a deposed leader's tail from acknowledged writes. The same number also made a front's `ETag`, and let `archive` drop results.

## What a cursor could hold

A trial forked a log as a deposed leader does: one other batch, and then two that both histories hold at the same positions. Four cursors named a prefix that the fork lacks.

| A position and | Wrongly accepted, of 4 | |
| --- | --- | --- |
| A random id of its era | 3 | The stranded tail is of the same era as the writes that replaced it. |
| A hash of its last batch | 2 | Repeated commits give equal batches after an unequal one. |
| A hash chain in each lane's batches | Not built | It needs a new format, repacking must keep it, and a cursor spans three lanes. |
| A hash chain over positions, computed by readers | Not built | See below. |
| **The sum of a hash of each result** | 0 | No stored batch changes. Repacking 34 batches into 3 left every cursor as it was. |

A chain over positions is the cheaper: 0.12 µs a result at 25 results a position, against the sum's 0.9 (0.7 against 2.4 at one a position). It was the first choice.
But a server resumes a stream from where an earlier reader ended, and that reader has by then read some lanes further than others. A sum takes those
rows in any order. A chain would have had to keep them, or forget the end, which on a busy campaign is nearly always. At 40,000 results a second the sum costs
the servers that follow the logs 0.04 of a core each time over. It is no defence against someone who forges results, and is not meant as one.

The trial hashed whole stored rows. That would have tied cursors to the row's layout, and told apart two histories that differ only in which attempt supplied a result.
So only what a user sees is hashed: stage, key, position and the three scores. A client can then compute a cursor from its own copy. `archive` does, from
the zip as read back, so the server drops the results only if the file holds every one. A run's folder and an archive take cursors for the same reason.

## Where it is given

| Choice | Why |
| --- | --- |
| On every line of a stream | A header must be sent before the end is known, and a broken stream needs one for each whole position. A last line of another shape would break programs that expect results. |
| A wrong cursor gets the whole front, with `after` 0 | The caller wants the front, and a 409 would only cost it a second request. |
| A view keeps every prefix that it has passed, in 24 bytes each | With only the last thousand, one who polls a busy campaign twice a minute would make its server read the whole log each time. Before a summary's position the log is read once. |
| Older summaries are not rewritten | Their log is read once by each server that opens the campaign. The list of campaigns does not do that, and has no cursor for them. |

The price is that a client which comes back after a restore, with a cursor of lost results, now reads from the start. A bare position of the first cluster is still accepted.

## Checks

In 1,000 seeded trees of restores and forks, with repacking and checkpoints, streams, fronts and past fronts accept a cursor exactly when the prefixes are equal.
The results come from so few that forks often save the same at one position. The tests of the three bugs fail when the digest is not compared.
In a run of the `members` faults, the restored cluster accepted 21 of the first cluster's cursors and refused 59, each as the checker expected.
