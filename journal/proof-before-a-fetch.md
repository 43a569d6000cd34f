# A node gives up its data only on proof

After a wrong `trust`, a returning node must not fetch over the only copy of a write. That was fixed three times, each time by adding one more sign of a fork.
Whatever showed no sign was deleted. The rule is now the other way round: a node stays out unless it can prove that the others hold all that it may have helped to confirm.

## The proof

An era's record names the last entry that it shares with the history before it, by term and position. A node's own last entry that counts is its last commit, or a later write in its log.
It is held if one of these is true:

- Both are of one term, and the node's is no later. One leader wrote both logs.
- The record's term is no earlier than any that the node heard of in that era. Whatever the node applied was committed by then, and a leader has all that was committed before it.

Comparing the two entries' terms, as the bug's entry had proposed, is not enough. A leader of term 7 can commit an entry of term 5 that a log of term 6 has replaced, which is figure 8 of the Raft paper.
A table of every term's last position would give a direct proof. It was rejected, since logs are purged and the usual absent node has long been dead, so most would have stayed out.

An era that [needed no `trust`](bugs/unsaved-write-keeps-a-node-out.md) has every confirmed write, so there only the node's known commits count.
Each era that the node has been in must also be one of the cluster's: the same record, or with no record the same start.

## Where an unknown was taken for a no

Tests had shown the first two. The rest came from reading the code against the rule.

| Unknown | Was taken as | Now |
| --- | --- | --- |
| [The term at which an era began](bugs/stranded-writes-hide-a-fork.md) | The node's own | It is recorded. A record without it proves nothing. |
| [A start that the log no longer shows](bugs/snapshot-hides-where-an-era-began.md) | The present position | All log files are read. Otherwise it is recorded as unknown. |
| [An era with no record yet, or one that the node forgot](bugs/unremembered-era-hides-a-fork.md) | No era, or the cluster's own | It is read from the node's store and log. |
| [What a damaged node holds](bugs/damaged-node-fetches-over-the-only-copy.md) | Nothing | It stays out, or `trust` is refused. |
| A killed node's writes beyond its mark | Never confirmed | They count while it is stopped, as after a reboot. |

## What it does not cover

- A copy that no confirmation counted on. A running member lets Raft replace entries that it never applied, and a leader that noted its own fall drops those after that. Every node that had applied such a write keeps it.
- Two old disks among nodes that are all in sight. They begin no era, so nothing marks the fork for a current disk that is put back later. That is more than a minority of bad disks, with no `trust`. So is a garbled log beside an old disk.

## Cost

More nodes stay out after a correct `trust`: one that was killed in the middle of a write, one with a damaged log, and one from before an era that 0.6.0 recorded.
A stopped node that does not remember its present era reads its store once. That was not timed.

## Tests

`tests/service/node/histories.py` runs Raft on three to five nodes with lost messages, old, empty and garbled disks, purged logs and five rounds of `trust`. The real `decide` takes each step.
No node may drop a confirmed write that it had applied. With sound disks, one that is only behind must rejoin, unless it heard of a later term than the trusted log has.
