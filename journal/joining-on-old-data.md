# Joining on a node's own data

This tells of 0.4.0 and earlier, and of their tests. [keeping-a-member-s-identity.md](keeping-a-member-s-identity.md) has what replaced joining as a new member.

## The problem

After [the first rebuild of joining](rejoining-under-load.md), a node at peak load with 1 GiB stored voted 26 to 102 s after it started,
against a target of 15 s. The copy of the store was nearly all of that. The worst case was an outage: the two nodes that stay out have
logs that lack a few entries at most, yet each threw its data away and copied everything, one after the other, while three nodes carried the load.

The earlier verdict was that keeping the data "would not help much", since the leader's log reaches back less than a real boot takes.
That holds only for a single reboot at peak load. Nothing is committed during an outage, and little on a quiet day.

## Options

| Option | Verdict |
| --- | --- |
| Start the old member once the majority shows its log to be current | No. No peer knows whether it forgot a vote. And the leader remembers how far its log went: if that is further than the disk, etcd panics at the first heartbeat. |
| Add a new member, and give it the old data | Chosen |
| Copy only the pages that differ | Each member lays its file out differently, so nearly all do. Merging by key would mean writing etcd's file ourselves. |
| Copy by several streams, from followers, or in a way that resumes | The leader keeps its log for a copy only while it sends that copy itself. After one of ours it would have dropped the entries that follow, and send its own anyway. |
| Keep a longer log | etcd 3.4 keeps 5,000 entries at each snapshot, and has no setting for it. Rarer snapshots would only improve the odds, and every start would replay more. |
| Fetch the missed entries from a peer's log files | Applying them takes about a third as long as the node was away. After 45 s that is no quicker than a copy of 1 GiB. |

## Why it is safe

The node has its old member removed, and a learner added, as before. It then writes its old log again, from the newest snapshot on, with the
learner's ID in place of the old one, and moves the store's file across.

- **Votes and acknowledgements belong to an ID.** The old ID is removed by a committed entry before the new one starts. The new one has cast no vote
  and acknowledged nothing, so it cannot have forgotten any. The leader begins by assuming that it has nothing.
- **An old log is one that a slow learner could have.** Each entry came from the leader of its term, and what the log marks as committed was. Raft
  checks the term at the join, and overwrites an end that was never committed. How old the disk is makes no difference.
- **It votes at the same point as before:** after it has applied an entry that it proposed itself, and a majority has committed its promotion.
  Until then it has no voter's log, so the rule for [old disks](old-and-empty-disks.md) ranks it as empty.
- **A copy also healed damage, and that must not be lost.** The log and the snapshot have checksums, but the store's file has none. So before
  its promotion the learner hashes every key and value, as of a voter's newest revision, and so does that voter. If they differ, it copies.
  A file on disk marks the data as unchecked, so a restart of the supervisor does not skip this.
- **Each failure ends in a copy.** Only data of a life that voted is inherited, so there is one try. A broken log, a member that keeps ending and one that
  has not caught up in 60 s all lead to the next life, which starts empty.

The hash leaves out etcd's own small tables, such as its alarms. Damage there is found no sooner than on a node that never rebooted.

`test_inherited_data_gets_a_vote_only_as_a_new_member_that_has_caught_up_and_is_checked` tries every view. On real nodes, `test_fetching.py` changes
one digit of a stored value, and reboots a leader whose log ends in an entry that was never committed. They pass on etcd 3.4.23 and 3.5.16.
3.6.9 has the same call for the hash, by its source.

`python -m validation.disks` lost none of 36,771 acknowledged writes in 60 rounds on five nodes (seed 1) and 60 on three (seed 2). The fault
groups `disks` and `power` kept every promise on three nodes and on five.

## What it gained

On separate machines at peak load, with [the same sequence of faults](figures-of-0.4.0.md#at-peak-load-on-separate-machines). The earlier runs had the first version of the
workers' protocol and uncompressed fronts. The emptied node shows what those two changes gave by themselves, since it still copies.

| Seconds until it votes | Before | Now |
| --- | --- | --- |
| Emptied, 1 GiB | 63, as any reboot | 29.7, 39.2 |
| Rebooted, 1 GiB | 63 | 8.8 |
| Fourth after an outage | 26, 27 | 8.7, 9.5 |
| Fifth after an outage | 76, 102 | 14.1, 13.3 |
| Rebooted, 200 campaigns | 104 | 29.8 |

Of the 8.8 s, 1.5 went to starting and changing the members, 5.9 to etcd's start and catching up, and 1.2 to the two hashes. With 200 campaigns the
hashes took 4.6 s, and twice, since a compaction came between the first pair. A node that waits reads its file ahead, which was not measured by itself.

Two nodes that come back together ask for their removals at once. Raft drops one without a word, which cost 3 s. The node now looks again after 1 s.

## What is still missed

The copy was [later replaced](fetching-what-is-lacking.md), which reverses two of the verdicts above.

**The copy.** It took 24 to 29 s for 1.3 GB or more, and catching up 4 to 7 s. We guessed that the servers starved etcd, and lowered their priority by ten: the
node voted after 41.3 s, against 39.2 s. A bare TCP stream between two loaded nodes got 41 MB/s, and four together 88 MB/s. So even four streams would
need 15 s for the bytes alone, and etcd has one. The file held only a fifth more than the stored campaigns, so a smaller history would not do either.

**A real boot at peak load.** The load is 1,000 to 1,500 entries a second, so the leader's log reaches back 4 to 10 s. Only results in files outside etcd
would make that case independent of the store's size.

**A copy that lasts can stop saving.** With 200 campaigns, one follower fell behind while the store was stocked, and had not caught up five minutes later. We did
not find out why. The leader's file grew by 17 MB a second meanwhile, while the others' stayed at 4.8 GB, which is what a copy under way does to it. Servers count those
pinned pages as used, and five campaigns fell silent just as they passed 85% of the quota.

**Breeders.** After all lost power, three nodes voted at 5.5 s and every partition saved at 10 s. The last campaign, with 95,000 results, saved at 22.8 s.

## A slow voter could take the majority with it

One of five gave up its vote after 10 s behind on a slow disk, whatever the state of the other four. Its log can keep up while its store does not, so
with two nodes down it may be the third of a working majority. It would then have stopped, and forgotten the proof of its disk. With two unseen, it
could not have started again without an operator. Two slow nodes could also have left together. This was found by reading, and no run met it.
It now leaves only while all four others serve, and a test tries every state of them.

The price stays: four voters while the disk is slow, which is longer than a copy takes. They survive one more loss, and any saved result is on three of them.
