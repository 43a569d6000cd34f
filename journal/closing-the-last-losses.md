# Closing the last losses, and freezing recovery

## The problem

0.5.0 lost nothing under ordinary faults, but listed five losses and several wrong answers as open. Most had been given up for one of two reasons: a
fix would have made a cluster wait, or would have broken a script or an older node. The project's rule is that a fault may cost time and never a result,
so the first reason was a mistake. The second went with rolling upgrades.

`service/node` had grown from 1,670 to 7,026 lines in two releases. So the aim was a short list of cures, a [stated fault model](../docs/guarantees.md#the-fault-model), and then no further widening.

| Direction | Lines, estimated | Open bugs closed | Why not |
| --- | --- | --- | --- |
| Keep etcd, and mend (chosen) | +800, -300 | 11 of 16 | |
| Results in segments beside etcd | +2,000, -1,229 | None | Heads and tokens stay in etcd, so all that decides who may vote stays too. A result's write took 59 µs in etcd and 61 in Python, against 74 and 28. An earlier prototype lost 416 of 512 values. |
| The operator's PostgreSQL or etcd | +300 | None: they become the provider's | It is the way out before etcd 3.8, which drops the snapshot files that nodes read the voters from. |

All runs here are on etcd 3.4.23. Debian 12 has no later one, and conda-forge ends at 3.4.16.

## An absent node, and unproven disks

With no majority, 0.5.0 took one disk to be old, so four of five went on. Now every unproven disk counts as old while a node is out of sight.

| Every state in which each node is away, proven, rebooted or old | States | Losses before | After |
| --- | --- | --- | --- |
| Three nodes | 189 | 0 | 0 |
| Five nodes | 10,230 | 270 | 0 |

Four voters, as while a cluster grows, had the same loss. Nobody had looked there until the enumeration became a test. On real nodes with two old disks, four served after 15 s without the only holder.
With the rule they waited, and all 40 writes were on all five 3 s after it booted. The model of outages now also runs with two bad disks of five, and reports the loss if the rule is taken out.

The price is that a dead machine of five, and then two reboots together, needs `cluster trust`. Two tests on real nodes had asserted that four go on alone. They now assert the wait, give `trust`, and check the same writes.

That price bought a second cure. Keeping a copy's mark until two unmarked stores confirm it had been built and withdrawn, because of a power cut beside a dead fifth node. That case now waits anyway.
Its old test passed only by two time-outs of two minutes, so the node now logs that its copy is unconfirmed, and the test waits for that.

## Founding a restored cluster

Unused seeds on new disks look like a first start, so only the operator can tell. The choices were in how the command is recorded.

| The operator's folder records | Flaw |
| --- | --- |
| That the cluster has formed | A command that is interrupted leaves no record, though the cluster forms. |
| That the command was given | An interrupted command could never be repeated. |
| The processes that it was given to, before giving it (chosen) | If it is interrupted and a node also restarts before the cluster forms, the backup must be restored again. That loses nothing. |

Nodes keep the word in memory only. A copy of the operator's folder from before the command can give it again, but that is the operator's word, and positions then jump.
A new, empty cluster needs no command: one that came back empty would show no campaign, which nobody takes for the truth.

## A lone node's last keys

Entries of the last 0.5 s before a crash are on no note. 0.5.0 matched them with the log's writes by order and shape, and left 11 of 145 changed keys in doubt. The replay that backups of disks use also
judges guards. In a first trial it gave all 1,510 entries of five kills byte for byte, among 1,514 refused commits. It now serves both, and the matching is deleted (it is in `cfd486f`).

That trial replayed from a whole copy of the store. Building it on notes showed three more needs:

- **The store must not be compacted past the last note,** or a guard meets a value that is gone. Notes had never been synced, so after a loss of power they could be 30 s old, and history is kept for 10 s. They are synced now.
- **The alarm's state is not always known.** A full member raises its alarm again and again, so winding the entries back can clear one that stood. Both states are tried.
- **A replay must not be able to do harm.** It is believed only if it gives the very names and sizes that the store has. Otherwise the node waits for `trust`.

A lone node of `cluster up` was then killed 16 times under two real campaigns, half of those as a reboot. The kills left 1,226 entries on no note, and a bit was changed in 47 of their keys.
All 47 were put back, no start needed `trust`, and both audits were exact.

A file beside the notes shows that there were some, so that losing them differs from a disk of 0.4.0, which never had any.

## Versions of etcd

Each mismatch was read in etcd's source, at the tags named. None could be run.

| Mismatch | Read in | Cure |
| --- | --- | --- |
| 3.6 announces itself by an entry at which 3.4 panics | `publishV3` in 3.6.0, `apply.go` in 3.4.23 | The first 3.6 starts only once it has seen that every voter has run 3.5.26 or later |
| A member below the cluster's series ends at each start, which its node took for damage | `mustDetectDowngrade` in 3.4.23, 3.5.16 and 3.6.5 | No node goes back a series, and an unproven one needs the lowest that its peers have run |
| 3.6 believes the store's table of members. After a restore on 3.4 that listed six for three nodes. | `UnsafeLoad` in 3.6.5 | Before a start on 3.6, the table must be as the log has it at some point |
| 3.6.0 to 3.6.3 can fail at a start that replays a promotion | The changelog of 3.6.4 | 3.6 is accepted from 3.6.5 |
| A leader of 3.6 keeps about 5,000 entries, which a large fetch outlasts | `compactRaftLog` in 3.6.5 | It is told to keep 15,000 |

The first design took the cluster's series from the store's own note. That has no checksum, and 3.4 is one bit from 3.5, so one damaged store would have kept every restarted node out.
The versions that members have run are in checksummed records, and the cluster's series is never above the lowest of them. Looking only at the peers in sight was not enough for 3.6 either: an absent
3.4 could return to the fatal entry. Hence the wait for all, once.

## One release among nodes

Deleted: the whole copy from a peer of 0.3.0, the fallbacks for calls that 0.4.0 lacked, its rule for outages, and the record of which nodes follow eras.

A node of 0.5.0 cannot be taught to refuse. But it ends, printing the text, when a peer answers 409, as a removed node is told. So supervisors name their release in a header, and answer other callers so.
If every node did that, the first one to be upgraded by the old manual would stop all the rest. So only the release that has a majority in sight refuses. A node that sees a majority of another release
ends, and while neither has one, the newer keeps its member stopped. A node's folder takes the new format only when its member first starts, so one that was refused can go back.

That was run against real nodes of 0.5.0, upgraded one at a time by the old manual. The first upgraded node ended and left the others serving. With the second, the last old one ended, and again when it was restarted.
Clusters of 0.3.0, 0.4.0 and 0.5.0, of one or three nodes, served 4 to 13 s after all were stopped and upgraded together.

## Under the fault harness

Each group ran once, with seed 31, on two cores of a busy machine unless noted. The runs of `disks` and `nodes` came before marks were awaited.

| Group | Three nodes | Five nodes |
| --- | --- | --- |
| `disks`, `nodes`, `members` | Kept every promise | Kept every promise |
| `power` | Kept every promise | **Broke `resumes`.** It kept every promise on four cores of its own. |
| `slow` | **Broke `resumes`:** [a lossy leader keeps the lead](bugs/lossy-leader-keeps-the-lead.md) | Kept every promise, on four cores |

In the failed run of `power`, other fault runs had been started on the same two cores. The last node voted 108 s after all lost power, and the harness allows 120 s for their servers too.
Both failed runs ended without some campaigns' final logs, so the checker called those results lost. In each, every acknowledged result was in each log's last reading, unless it was acknowledged later.

`python -m validation.disks --nodes 5 --rounds 14` lost none of 1,529 writes, and no round needed an operator.

## The packages

48 flat modules became eight packages in layers. The one circle, between the donor and the member's keeper, became a protocol. Names of history entries had been parsed by hand in six modules of three packages,
and are now parsed in `etcd_files/`. Contracts of `lint-imports` hold all of that.
