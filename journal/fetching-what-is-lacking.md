# Fetching what is lacking

## The problem

[Joining on a node's own data](joining-on-old-data.md) helped only a node that was back within the leader's log, 4 to 10 s at peak load. Any real
boot, any new disk and any long pause still ended in etcd's own copy. With 200 campaigns stored, one follower had not caught up after five minutes,
the leader's file grew from 4.7 to 7.6 GB, and five campaigns stopped at 85% of the quota.

## Why that follower did not catch up

The copy is the whole file, on one connection, from the busiest node. It is read in one transaction, so the leader cannot use a freed page
again until it ends. Then the log that has gathered goes over one connection too, while more is written. So for a file of size S, a connection
of speed B and writes at W, the follower is away for about S / (B - W), and the leader's file grows for S / B.

`experiments/leader_copies/cycle.py` plays that to scale, with 185 MB, 3 MB/s and 2 MB/s:

| | Serves after | The leader's file grew by |
| --- | --- | --- |
| By the formula | 185 s | 123 MB |
| etcd's copy | 226 s | 142 MB |
| Now, on three nodes, which give a copy 30 s | 45 s | 14 MB |

The real file had grown by 2.9 GB at 17 MB a second. That is one copy of 170 s at 28 MB/s, and with 10 MB/s of log the formula gives 260 s.
That run's logs were not kept, so this is the likely cause and not a proven one.

**The wrong guess was a cycle of copies.** The leader keeps its log for only 30 s after a copy, and we expected the backlog to outlast that. No second copy
came, presumably since the leader queues up to 512 messages of 1 MB at once. A larger backlog than that could still cause one.

## The roofline

| 1.3 GB stored, at peak load | Bytes that must move | At 41 MB/s, on one stream | At 185 MB/s, from four peers |
| --- | --- | --- | --- |
| A node that was away for a minute | About 0.3 GB: new results, and 10 to 20 s of history | 7 s | 2 s |
| An emptied node | 1.3 GB | 32 s | 7 s |
| The same with 200 campaigns | 5 GB | 122 s | 27 s |

Then etcd needs 1.4 s a GB to open the file, since it builds its index twice, and the hash 0.2 to 0.5 s a GB. So an emptied node cannot meet 30 s
with 200 campaigns on these machines unless fewer bytes are stored, or its link is about twice as fast.

## Options

| Option | Verdict |
| --- | --- |
| Compress the copy | The values are compressed already. Even the log shrinks only to 76%. |
| A longer log | It only improves the odds on etcd 3.4, costs 10 MB of memory for each second, and applying it takes a third of the time away. |
| Hold the load back during a copy | A minority's fault would then slow every campaign for minutes. |
| Results in files outside etcd | [Built](rejoining-under-load.md#sealed-results-in-files). Once made safe it moves the same bytes as the next row, and we would own repair, deletion and backups. |
| **Make the node's file equal to a peer's, value by value** | Chosen. No stored format changes, and etcd's hash checks the outcome. |

We had rejected the last one twice over, and both reasons were wrong.

- *Each member lays its file out differently.* True of pages, but the store is one table of values under the revision that wrote them. An entry
  never changes, and is the same on every member. So a list of keys says what differs, any peer can give any value, and a piece needs no session.
- *The leader would have dropped the entries that follow our copy.* Not if it goes in rounds, as a virtual machine's migration does. The last round is short, and
  the peer's own log covers the rest.

The price is that we read and write bbolt's pages, in about 350 lines. Its format is the same from etcd 3.4 to 3.6.

## How a running member's file is read

The donor's supervisor opens a snapshot through etcd's API, reads its first 32 kB, and leaves it. Those bytes name the commit, and the stalled
call keeps that commit's pages from being used again. It then reads the file itself, wherever it likes. A hold lasts 2 s, so a donor's file grows
by 2 s of writes at most, however long the fetch takes. A small file fits in the buffers, and etcd would let it go, so one of 8 MB or less is read from the call.

## Why it is safe

The argument of [joining on old data](joining-on-old-data.md#why-it-is-safe) stands, with a peer's log in place of the node's own. The member is new. Its log
and file are what that peer would have after a crash. It votes only once it has applied an entry of its own, and its keys and values hash as a voter's do. A mistake
in our pages therefore costs time: the node fetches everything, and after that asks etcd for its copy. The hash leaves out etcd's small tables, which come whole from the peer.
A [review](reviewing-the-fetch.md) found what else it left out.

A voter that is sent a copy has itself removed while it still holds its proof, so it loses nothing if the removal does not commit. For a few seconds there is
then one voter fewer, as after a reboot. With five voters that leaves a spare. With three it does not, so there the copy gets 30 s first.

`test_draft.py` holds our files against a dictionary and against bbolt's own check. `python -m validation.disks` lost none of 30,288 acknowledged writes, in 60 rounds on five nodes (seed 1) and
60 on three (seed 2). The fault groups `power` and `disks` kept every promise on five nodes. The tests of fetching and joining pass on etcd 3.4.23 and 3.5.16.

## What it gained

On separate machines at peak load, [one fault each](figures-of-0.4.0.md#at-peak-load-on-separate-machines):

| Seconds until it votes | etcd's copy | Fetching | Of which |
| --- | --- | --- | --- |
| Away for 30 s, 1 GiB | As an emptied one | 19.8 | Start 1.5, reading the disk 2.4, two rounds 4.5, the log 4.3, etcd 5.7, the hash 1.2 |
| Emptied, 1 GiB | 29.7, 39.2 | 17.8 | Start 0.8, two rounds 7.9, the log and etcd 8.2 |
| Away for 30 s, 200 campaigns | 104, with the first protocol | 23.2 | Start 1.3, reading the disk 4.4, two rounds 6.5, the log 0.5, etcd 8.1, the hash 2.2 |
| Emptied, 200 campaigns | Over 70 | 45.3 | Start 0.8, six rounds 32.4, the log and etcd 10.1, the hash 1.8 |

Values came at 205 to 250 MB/s from four loaded peers, against 41 MB/s for one stream. The leader's file stayed under 5.0 GB through the last two rows.

**We had thought the log a small matter.** It is the only part that comes on one stream, and it came last. So it is now fetched beside the values. The last two
rows have that change, and the first two were not run again. Reading a cold file on four threads took 0.4 s for 1.1 GB on one machine, against 1.2 to 2.6 s on one thread.

**After an outage the fourth and fifth nodes are slower than they were**: 12.0 and 15.9 s, against 8.7 and 14.1 s when they kept their own log. That was before the change to the log too.

**A new partition read its lane two chunks at a time**, which is 30 round trips for 100,000 results. In an earlier run's record, a campaign's first save after an outage came later the longer its log was.
It now reads 2 MB at a time. The last large campaign saved after 13.2 s, against 22.8 s, but other changes to reading came in the same release, and a busy machine could not tell them apart.

## What is left

- **The log since the peer's last snapshot** repeats values that were just fetched. It is up to 10,000 entries, so 0 to 100 MB at peak load.
  Just after 1 GB was stocked in a few thousand commits it was 1 GB, and took 9 s. Dating the snapshot later would spare it, but we would have to apply changes of members to it ourselves.
- **The leader's log can still outrun a start.** It reaches back 5,000 to 15,000 entries, and etcd hears nothing while it opens a large file. The node then fetches again.
