# Every answer rests on two copies

Raft makes the members' logs equal, and says nothing of their files. Each member judges guards on its own file, and the one
that was asked answers alone. Tests changed single bits on one node of three and broke 16 promises. See
[service.md](../docs/service.md#damaged-records) for what holds today.

## What was chosen

- `EtcdStore` has a second voter confirm every read and every commit's outcome, at that revision. It needs no new format,
  works beside members of 0.4.0, and leaves no time between the damage and its discovery.
- Each node compares its store with the others' page by page, and gives it up only if it is the odd one.
- Checksums outrank counts, so two copies with the same damage do not outvote a whole one.

## What was not

| Idea | Why not |
| --- | --- |
| Guards on revisions | A revision is in the same record, and can change too. |
| The key in every value's checksum | 0.4.0 could not read it, and headers and heads are guarded by their encoded bytes. Batches and tokens have room for a field that it ignores. |
| etcd's `HashKV`, now and then | It holds up writes while it runs, names no key, and leaves wrong answers until the next run. |
| Holding a node back until it is compared | It does nothing for damage under a running member. |

## Wrong guesses

- Confirming a read at the first member's revision is not enough. A member that alone refused a deletion is right about
  every revision that it has, and still shows what was deleted. So a read also asks another voter how far it is.
- The first version asked the second voter after the first, and fell back on a linearizable read if it lagged. With syncs
  of 0.2 s each such step took about a second, heartbeats lapsed, and the fault run `power_on_slow_disks` stalled.
- Asking a third voter after a fixed 50 ms made the model of busy machines collapse. The wait follows the slowest recent answer.
- Reading one call at a time whenever answers are slow kept commits going on busy machines, and starved reads on slow
  disks. The list of members needs no disk, so its delay tells the two apart.

## Cost

A commit takes one more call, and a glance two calls. A read takes two rounds: the read beside a tiny call to another voter, and then a second copy.
If that voter was further on, the second round fetches two copies of its revision at once. So what is read crosses the network two or three times.
In the model of `tests/store/test_overload.py`, overloaded machines save 446 commits where they saved 668. A lone node pays only for the check of its keys.
With every sync held for 0.2 s, while those two copies were still read in turn, the median read took 2.1 s where it took 1.2 s, and the median commit 1.05 s where it took 0.9 s.
With one node down and one other parted from the third, requests get 503 until the first is back.

## What is left

- A changed bit in a key that no checksum covers shows only by comparison. A fetch [compares two peers](bugs/fetched-damage-outvotes-the-whole-copy.md).
  The leader's copy [is refused](bugs/leader-s-copy-spreads-its-damage.md). A node that the majority needs [takes the log instead](bugs/needed-copy-confirms-the-leader-s-damage.md), or [waits](bugs/far-behind-node-waits-for-the-third.md).
- A lone node compares its keys with [notes of its own](bugs/lone-node-misses-a-changed-position.md), and at each read with [etcd's index](bugs/lone-node-gives-a-changed-key-for-a-while.md).
