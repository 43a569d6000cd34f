# When a member may vote

This tells of 0.4.0 and earlier. [keeping-a-member-s-identity.md](keeping-a-member-s-identity.md) has what replaced removing a member to rejoin.

## The problem

Raft assumes that a disk keeps what it confirmed. In the prototype, C lagged, A and B acknowledged
100 writes, B's disk was rolled back and A stayed down. B and C elected a leader: all 100 writes were
lost, revisions were reused, and etcd raised no alarm. So the supervisor, not etcd, decides when its
member starts (`service/node/policy/decide.py`).

## Options, measured

`python -m experiments.old_disks.compare 10` plays that case on real nodes, with A returning last.

| Rule for a disk that is not proven current | Trials that lost the writes | Prototype |
| --- | --- | --- |
| Start at once, as plain etcd does | 10 of 10 | all |
| Wait for all three, then start all | 6 of 10 | 4 of 12 |
| Wait for all three, start the two newest logs | 0 of 10 | 0 of 6 |

The price is availability. With one of three nodes gone for good, a second that reboots waits for an
operator. That is the right way round: `cluster trust` takes a second, and a lost result is for ever.

## No agreement is needed on who starts

The first plan was for all nodes to compute the same bare majority from the same reports. But
reports change while they are gathered, and a proven node may appear at any moment, so two nodes could
choose different majorities. That is a consensus problem, to be solved while consensus is down.

What removed it is a local rule: **start only if a held node with a lesser log stays out.** If this
disk forgot a committed write, a lesser log lacks it too. Both are then outside the set of members
that have it, so any majority that excludes the lesser one includes a member that does. The node that
stays out may itself start later, but only above a still lesser one, so the least never starts. It
returns only by being removed, which is a committed write.

"Three of three, or four of five" then follows: a majority that starts, and one that stays out. With
five nodes in sight, two stay out, which also covers two bad disks. So a node waits 4 s for the fifth
before it settles for four. `test_no_majority_can_form_without_a_saved_write` checks every case for
two to five voters, with unseen nodes returning proven.

## The proof of a current disk

Without a proof, every restart would copy the whole store, and two restarts would need the third
node. The mark in `/dev/shm` holds four things, each for a case that the others miss:

| Part | Catches |
| --- | --- |
| The boot's ID | A reboot, after which anything may have happened to the disk |
| Inode and change time of a file made at each start | A folder restored from a copy, even over the same files. Inodes alone are reused at once by ext4. |
| The inode of the log's newest file | A log swapped on its own |
| The log's position, every 0.1 s | A block-level rollback, a torn or garbled log |

Considered and dropped: a "clean shutdown" flag on the disk, because an old disk has one too.

Not caught: a virtual machine rolled back together with its memory, and a block-level snapshot taken
in the last 0.1 s before a crash and restored without a reboot. A forgotten *vote* is not covered
either. It matters only with five nodes, if the leader that the vote elected is unseen and none of the
others ever got an entry from it.

## What went wrong on the way

- **A promotion that no disk knew had committed.** Five nodes lost power just after the last one was
  promoted. Three of the five started, and never elected anyone. etcd does not sync its commit index
  on its own, only with the next entry, so they would have restarted among the four earlier voters,
  of which two were up. A node now commits an empty entry before it remembers new members. The test
  of five nodes losing power twice found it, and has passed since.
- **A stale member list can give an empty disk an old vote.** Found by reading `NewServer`: a joining
  etcd takes its ID from whichever peer answers first, matching by peer URL. A lagging peer would
  hand it the removed member's ID. Each life of a node now has its own URL, as
  `https://n2.4f1c09aa@host:7402`. etcd compares the user part and otherwise ignores it.
- **The planned nodes are not the voters.** A node in the middle of rejoining may have the newest log
  and no vote. Choosing it would leave a real voter out for ever. Nodes remember etcd's own list.
- **Treating a member that keeps crashing as an empty disk** was the first idea, so that the others
  could go on. But then a port in use on the one good node would let an old disk vote. It keeps its
  rank, and gives up its data only when the others have a majority.

## Rejoining

The prototype removed, added and promoted a member in 0.8 s with a million results, but served only
after 7.3 s. etcd's strict reconfiguration check refuses to add anyone until all voters have been
connected for 5 s, and never while one is down. It is switched off. The supervisor only ever removes a
stopped member or promotes a running one, and neither can cost a majority; `cluster remove` does its
own check. With a small store, a wiped node now votes 0.8 s after its first step.

Some rejoins take 6.6 s longer. etcd's log shows why: a member serves only after it has announced
itself through Raft, the announcement can be lost while the member is taking a snapshot from the
leader, and etcd waits for its full request timeout before it tries again. Promoting without waiting
would shorten the time with one voter fewer, but etcd would promote a learner that is a tenth behind.
We wait.

One known gap: if power fails everywhere while a removal is on one disk only, and the node being
removed has a newer log than the third, the third stays out until `cluster trust`. Nothing is lost.

[rejoining-under-load.md](rejoining-under-load.md) has how joining was rebuilt after it failed on real machines.

## Random faults

`python -m validation.disks` stops random nodes under a stream of writes, rolls back or wipes a disk,
and cuts the power again during recovery. Seeds 1 and 2, with 100 rounds on three nodes and 100 on
five, lost none of 74,863 acknowledged writes, and no round needed an operator.

The independent fault harness found what this could not, since it leaves the servers out. Until a node
has caught up, a stand-in answers 503 on its servers' ports. A connection accepted during the
hand-over outlived the stand-in, and a client that kept it was refused for ever by a healthy node.
The stand-in now closes each connection after one answer.
