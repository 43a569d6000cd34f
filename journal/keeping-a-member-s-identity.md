# Keeping a member's identity

This is the design of 0.5.0. [Closing the last losses](closing-the-last-losses.md) has since made four of five wait, and removed the ways of running beside older nodes.

## The problem

Up to 0.4.0 a node that could not prove its disk had its member removed, and joined as a new one. Every reboot thus shrank the majority for a
while, and left a list of voters for old disks to remember. Without a majority, each node counted by the list that it remembered, while etcd
counted by its own log. Tests lost results in a dozen ways, most from this root. Each is in [bugs/](bugs/).

## The design

Recovery never changes the members. A held member starts under its own ID, on a log that reaches a floor.

**Beside a majority** the floor is an entry that the others committed after this member stopped. All that it ever confirmed lies before that
entry, or can never commit. A candidate that it once voted for lacks the entry, and the majority that has it refuses that candidate. Since a
majority of the *others* holds everything, the node may build its draft in its own file. Its log stays, as evidence for an outage.

**Without a majority** all members in sight stop, and the floor is the newest of their logs. A write is on a majority, so this has every write
if the nodes out of sight and the bad disks together are fewer than a majority. One disk is always taken to be bad. The voters are read from
that log's snapshot and entries. If its last change may not have committed, both lists must be satisfied. Those that lack something fetch it
from the stopped node's files, into a copy, since their own file may be the only other one. Then all start, and etcd counts for itself.

**An era** begins whenever a longer history may exist: four of five, `cluster trust`, or a lone node's reboot. The nodes in sight first raise
their terms to the next multiple of 2^32. So a paused leader out of sight can commit nothing more, a forgotten vote cannot be cast twice, and
two histories never share a term. The first node to serve records where the era began, with a jump of positions. Servers refuse answers of a
later era than they began in, and are restarted. A node that starts with commits beyond that point keeps them and stays out.

Forging an entry in the log would have made the jump atomic. It was dropped: an entry of a high term would beat real commits, if an absent node
came back at that moment.

## What the design had not foreseen

- **The leader remembers where a member's log ended.** Under the same ID it sends a whole copy to a node that has just fetched everything. A
  new leader remembers nothing, so a node that was far behind has the lead handed over first.
- **A member cannot start on an empty log,** since it would vote for anyone. So the leader's copy is no way back for a voter. Beside nodes
  of 0.3.0 it makes a log for itself: [bugs/rebooted-node-waits-among-nodes-of-0.3.0.md](bugs/rebooted-node-waits-among-nodes-of-0.3.0.md).
- **A fetched member votes as soon as it starts,** so its store must be compared before that, as a file:
  [bugs/fetched-member-votes-on-unchecked-values.md](bugs/fetched-member-votes-on-unchecked-values.md).
- **A full store cannot record an era,** and yet must be served: [bugs/era-in-a-full-store-moves-positions.md](bugs/era-in-a-full-store-moves-positions.md).
- **Nodes of 0.4.0 ignore a jump in the store:** [bugs/old-node-serves-in-a-later-era.md](bugs/old-node-serves-in-a-later-era.md).

## The model

`tests/service/node/model.py` runs the real `decide` in every order, on every set of logs that a history can leave, with one disk old, empty or
damaged, stale lists of members, late nodes, and a loss of power at every step. It covers three and five nodes, growing from one, adding,
removing and replacing. In every state no leader may be electable that lacks a saved write, and with enough nodes back a majority must be
reachable. Its limits: one history with no competing terms, one bad disk, fetches that are atomic, and fewer kinds of lateness for changes among
four or five nodes.

It found three faults in the first version, which the tests on real nodes had passed:

1. A running member showed only the list that it remembered, so an old lone disk did not see that it had peers. It shows its log's.
2. A majority by the newest log was left to elect, though its best member counted by an older list. Both lists must be satisfied.
3. Two nodes broke a tie differently, and each waited for the other.

Given 0.4.0's `decide` through an adapter, it reports the removal beside a majority, a loss after growing and after shrinking, and the hang on a
damaged store. Five planted mistakes of those kinds are kept as tests.

## What no design avoids

| Case | Why |
| --- | --- |
| Two of three, one rebooted | Either its disk is sound, or it confirmed a write with the absent node and was rolled back. The two see the same. |
| Four of five, two disks old | Either nothing was written, or the absent node and those two confirmed a write. The four see the same. Waiting for all five would make one lost machine and a power cut need an operator. |
| A machine rolled back with its memory | It is a plain restart in all that it and a lagging node can see. |
| A lone node on an old copy, after a reboot | It is a plain reboot. |

The first waits, and the others go on. Evidence from outside would settle each: a witness, a hardware counter or the operator.

A member that is running when it meets a later era is stopped as soon as its supervisor hears of that. A small store's copy from the leader can
arrive sooner, and then replaces the commits that the others went on without.

## The cost

`python -m benchmarks.recovery --store-mib 1000 --repeats 3`, on three nodes under writes. Other work kept the machine's 32 cores at a load of 47 to
59, so only large differences mean anything. The second column includes every other change since 0.4.0, such as the second voter's confirmation.

| Seconds, median and worst | 0.4.0 | With this design |
| --- | --- | --- |
| A restarted node serves | 3.7, 5.8 | 4.9, 7.1 |
| A rebooted node serves | 3.6, 10.6 | 4.2, 14.8 |
| All serve, after all were killed | 3.5, 6.0 | 5.5, 7.2 |
| All serve, after all rebooted | 6.4, 14.6 | 7.3, 8.3 |
| Writes resume, after all rebooted | 3.4, 6.0 | 4.1, 7.4 |

Four nodes of five take 13 s, since they wait 10 s for the fifth instead of 4. A restart waits up to 2 s for silent peers. An outage needs room for a
copy of the store. Peak load on separate machines was not measured again.

`python -m validation.disks` lost none of 12,853 writes in 50 rounds on three nodes and 35 on five, and no round needed an operator. The fault
`change_under_faults` replaces nodes over TLS across cut links, with a loss of power and an old disk, and kept every promise.

A cluster of 0.4.0 whose nodes had each rejoined was upgraded one node at a time while campaigns ran, one of them with a reboot. In between, an old
node rebooted and a new one was emptied. None of 652 results was lost.

All of this was run on etcd 3.4.23 only.
