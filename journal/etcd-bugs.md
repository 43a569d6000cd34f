# Three bugs of etcd, and why we did not just ask for a newer one

etcd's changelogs name three bugs that break our promises in releases which nodes accept. We read each fix, and
the code that it mends in 3.4.23. `python -m validation.etcd_bugs` provokes them on real members.

| Bug | Mended in | Wrong by etcd's usual means | Wrong the nodes' way |
| --- | --- | --- | --- |
| A stale read after a pause (pull request 21423) | 3.4.42, 3.5.28, 3.6.9 | 3 of 3 | 0 of 3 |
| Defragmenting meets a snapshot (20659) | 3.4.38, 3.5.23, 3.6.5 | 3 of 3 | 0 of 3 |
| The revision falls after a crash in compaction (17864) | 3.4.32, 3.5.14, 3.6.0 | 3 of 3 | 0 of 3 |

Accepting only mended releases would have been less code. But Debian 12 has 3.4.23 and conda-forge 3.4.16, so
the README could have supplied one only from a stranger's package. So nodes avoid all three, in one way on every
release. That was run on 3.4.23 only. What it relies on was read in 3.5.7 and 3.6.0 too.

## Stale reads

A leader checks that it still leads before it answers a read, by a heartbeat that carries the read's name.
A follower that waits 0.5 s asks again *under the same name*. A reply confirms that read and all that were
queued before it. So if the second question and a reply to the first both arrive late, they confirm reads that
came after the leader was deposed.

Pausing members had never shown it. Holding those two messages back in a relay, around a pause of the leader,
showed it at the first try, and `tests/store/test_stale_reads.py` now does that. A transaction with guards and
no writes counts as a read, and was stale as well.

| Option | |
| --- | --- |
| Remember the highest revision seen | It misses what other servers have acknowledged. Kept as a second guard. |
| Ask a majority for their terms | Two or three more calls a read, and the store would have to know the members |
| Commit nothing, then read that member's own copy | Right. Two calls in a row. In `experiments/fresh_reads/`. |
| **Give the read a branch that deletes nothing** | Right, in one call. etcd then orders it in its log, and only the member that was asked runs its ranges. |

Three members over TLS, with 400 reads a second of 60 kB. The commits are 400 a second of 15 kB, about 40,000
results. Other work kept the machine's load at 20 to 45 on 32 cores, so trust the processor time more than the waits.

| | Short cut (stale) | Two calls | Through the log |
| --- | --- | --- | --- |
| Reads alone: etcd's cores, two runs | 1.3, 0.7 | 0.8, 1.2 | 1.1, 1.3 |
| Beside commits: etcd's cores, mean of four | 2.2 | 2.5 | 2.5 |
| Beside commits: the four median reads, ms | 39, 31, 20, 40 | 47, 13, 707, 19 | 31, 11, 79, 9 |
| Beside commits: the four median commits, ms | 25, 19, 15, 25 | 24, 7, 47, 9 | 21, 9, 37, 7 |
| One read at a time: etcd's ms of processor, mean of four | 3.1 | | 4.6 |
| One read at a time: median ms, mean of four | 2.6 | | 3.1 |

So a read costs etcd about half as much again, and the whole load about 15% more. It waits for a sync, but under
writes it already did. With every sync taking 0.2 s, the fault harness saved 1,787 results against 0.3.0's 1,777.
Two costs remain. A read's ranges hold up that member's commits while they run. And the log gains entries faster,
so a member that was away needs a snapshot sooner.

A revision below one seen before the call was sent is now an error, and that member counts as failed. The cursor
checks for itself too. One stale read had set its marks back, and the next repacked batch was then handed out whole.

## Defragmenting

A member that defragments while a snapshot arrives renames its old data over the new file. It runs on, and
panics at its next start. A loop of calls to defragment did *not* show this in three tries. One call, made once most
of the snapshot had arrived, did so each time.

No check from outside can rule a snapshot out, so the member is stopped and etcd's own tool rewrites the file. With a
small store it is away for 0.7 s, and servers use the others. A lone node answers 503 meanwhile.

That made it worth asking when to do it. 0.3.0 did whenever half of the file was free, which followed every flood
and raised reads' slowest times from about 50 to 430 ms. etcd uses free pages again, so now only the quota or a tight disk
is a reason. The price is that a file stays at its largest size, and a rejoining node copies all of it.

A full member cannot tell what it would gain, since etcd counts free pages only after later writes. It used to try at
doubling intervals, for ever. It now tries once after each deletion, when its own compaction has ended. The alarm
stays until no member waits for its turn, or the next write through a crowded one would raise it again.

## Compaction

At a start, etcd takes its revision from the newest key on disk, or from its note of the last finished compaction.
Compacting at a deletion removes that key, and the note can come a step later. So the rule is never to compact at the newest revision.

We had thought that only our own compaction of a full store did. But etcd's periodic one does too, once nothing has
been written for 10 s, as in a full store. So it is off, and the supervisors compact.

What the newest revision deleted is then not freed, and a full store takes no write that would make it older.

| Option | |
| --- | --- |
| Compact in one step, so that the note comes with it | Every call waits for the whole of it |
| Lift the alarm for one write | The member refuses by its file's size as well |
| Delete a server's heartbeat | Workers would lose that server's address |
| **Keep 128 spare keys, and delete one** | A few kilobytes. With none left, each deletion frees the one before. |

The stock has since been made to grow with the campaigns and tokens, so that [users cannot use it up](bugs/deletion-frees-nothing-without-spare-keys.md).

Having the leader remember its last spare would not do: defragmenting moves the leader, and each new one would spend another
and start a new round. Any node now tells by counting the spares at the two newest revisions.
