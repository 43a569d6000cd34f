# Reads that take no sync

## The problem

One campaign of 100,000 with unlimited evaluators took 53 s on 0.5.0 when each sync took 50 ms, and saved 665 screens in a minute at 200 ms. A submission took 2 and 14 s.
With syncs of 0.3 s one read of the store took 3 to 4 s, which is ten syncs. etcd 3.4.23's source shows where they went:

| Wait | Syncs |
| --- | --- |
| A read went [through Raft's log](etcd-bugs.md#stale-reads), like a write | About 3 |
| A follower passes a proposal on, and hears of its outcome, only between its own syncs | About 1.5 |
| etcd syncs its file twice for each batch, and holds every call meanwhile, even a status. With a batch every 25 ms, that is 80% of the time at 50 ms, and 94% at 200. | Up to 2 for each of the read, its [second copy](two-copies.md) and the [marks](marking-before-acknowledging.md) |

## Options

| Option | |
| --- | --- |
| Fewer reads in a row | [Tried before](changes-on-slow-disks.md). Any fixed number is too many for some disk. |
| etcd's own linearizable read, with a check of terms against its bug | Not built. Its messages go through the loop that syncs the log, so it waits two or three syncs too. |
| A longer batch interval alone | Tried on 0.5.0, with 1 s: 45 s for 53 at 50 ms, and nothing at 200 ms |
| Leases for the leader | They rest on clocks, which the fault model does not trust. |
| Asking a majority of the members for their revisions | Three gRPC calls, whose answers name no voters |
| **Polling the marks** | The marks were built for safety, and turn out to be the write-back phase of a quorum read. |

Nothing is shown before a majority's marks cover it. So of the answers of any majority of the supervisors, one covers all that anyone has seen. A supervisor answers from memory.
The server reads two copies of that revision at once, and waits for the marks as ever.

All five are polled. With five answers the third highest is enough, and a majority already covers it, so the read waits for no follower's sync and moves no mark.
With three it takes the highest. A first draft counted on a majority having covered each shown write. But after a fourth voter is removed, two of three
are enough, while stale lists still name four. The rule counts on half of the voters, and a test tries every state across one change of them.
If the answers name different voters, or the copy is of another term, the read goes through the log as before.
A restarted node could answer with less than it once vouched for. But 3.4.23, 3.5.16 and 3.6.5 serve no call until they have announced themselves through the log, and so have applied all before that.

A supervisor's own writes pass by the marks, so a read may lack them for 0.1 s. Servers read only one of those, the record of an era, and a test caught that. Its writer now has it marked.

## What each change gains

Three nodes with two servers each, on four cores of a busy machine, in single runs of `benchmarks.service table slow_disks slowest_disks --scale 0.125`.

| Syncs of 50 ms, 20,000 evaluations | Done in, s | Median acknowledgement, ms | Submission, ms |
| --- | --- | --- | --- |
| Before | 40.2 | 497 | 2,786 |
| Quorum reads, and commits straight to the leader. They were not timed apart. | 27.1 | 345 | 708 |

| Syncs of 200 ms, with those, and a batch of etcd's every | Saved in the first 25 s | Median acknowledgement, ms | Submission, ms |
| --- | --- | --- | --- |
| 25 ms | 1,750 | 1,458 | 3,727 |
| 2 s, or 400 writes | 6,050 | 1,142 | 1,726 |
| **5 s, or 400 writes** | 9,440 | 997 | 1,530 |

The 25 ms had been chosen because a large batch stalls calls on a quick disk. A limit on the count does that job: under load it is reached several times a second.
**It broke the quota at first.** etcd counts a write only once it is in the file, so a test's small store "never filled". The limit now shrinks with the quota, below 1.6 GiB.

A commit held 512 KiB of uncompressed results, or about 450. With three lanes and a commit every 0.7 s, that alone would have made 100,000 take 50 s. It now holds 704 KiB as stored, or about 2,000.

## What went, and what is left

*Glances*, which could be stale, existed because reads were dear. A read now costs as little, so they are deleted, and a breeder and its readers share one read of the log.

A result still waits for the commit under way and then for its own, which is five syncs in all. Pipelining commits would save one or two, but a commit that overtook
its predecessor would fail its guard. A submission is two commits, of which the first only balances the lanes. A read that meets a sync of etcd's file still waits for it.
