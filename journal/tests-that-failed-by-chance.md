# Tests that failed by chance

Each of these failed once in a full run, and passed alone. One such failure is enough to block a release, so each was traced.

**A lone member gave a key that had been changed in its file** (`tests/store/test_damaged_member.py`). The test wanted a refusal and got an answer, which was the right one.
etcd 3.4 keeps recent writes in a buffer, and empties it by setting a count to 0. A lookup of one revision ignores that count (`bucketBuffer.Range`; later releases check it),
so the first key of the last commit to the file is still given from memory. In the failed run's file, the last key had had a commit to itself.

A first try to repeat it, with pauses between the writes, passed 12 times of 12. With a write and a snapshot right after it, 4 of 10 serializable reads came from memory.
The test now writes a spare key last, in a commit of its own: 0 of 60 did. It still demands a refusal for every changed bit.

**The test of archived picks** (`tests/cli/test_archived_picks.py`) needs a search whose pick is off the front, and what a search finds depends on timing.
At the default failure rates, 10 of 13 searches had one, each for its power alone. The campaign now has very costly failures.
Weighed at those rates, each of the 13 had over 40 such picks, and at least one for its power. So one search is enough.

**A waiting node's servers' port may not yet say why it waits** (`tests/service/node/test_disks.py`). This one was seen only on purpose, while [another failure](bugs/leader-sends-its-copy-for-ever.md) was traced.
The test asked once, as soon as the supervisor's report gave the reason.
That held while the supervisor answered on that port itself. A process of its own does now, which starts later and asks for the reason four times a second.
With that process delayed, the test failed at once. It now asks until the reason is given, and every answer must still be a 503 that closes the connection.

**A stalled member may start on its own store before the test lets it fetch** (`tests/service/node/test_fetching_faults.py`). This too was seen only on purpose, with both peers paused for 9 s.
A node that sees no majority rightly starts on its own store, and the test then waited for a fetch that never came. The test's node now waits out silent peers, unless the test has killed one.

**A store that does not sync was caught, but a campaign never ended** (`tests/faults/test_real_processes.py`). That test plants a careless etcd, and wants the checker to report lost results. It reported 185.
But the store had lost a whole campaign, whose last status so stayed `running`, and the test allowed no such campaign. It now leaves out such a campaign if the final listing lacks it too,
and demands a loss in the complete logs of the others.

**No node gave its store up** (`tests/service/node/test_unchecked_fetches.py`). The witness voted before the emptied node had fetched, so its store stood against the damaged one, and the emptied node stayed out.
That is as documented, but the test waited only for the other order. It now accepts either, and still demands that the witness is not blamed and holds the sound key.

**A node on a false clock ended as it started,** with `[Errno 22] Invalid argument` (`test_promises_are_kept[clocks]`). The harness was at fault.
Under libfaketime 0.9.10 with a true monotonic clock, every `time.sleep` fails. A node runs `etcd --version` with a timeout, and Python sleeps if that child has closed its pipes but has yet to end.
On a busy machine 88 of 300 such calls failed. The harness now gives those processes a `time.sleep` that waits in `select`, and 0 of 300 did. `tests/faults/test_clocks.py` shows it.

**`fabricsearch run` gave up on its own server** (`tests/cli/test_typed_amounts.py`). That was [a bug](bugs/run-gives-up-on-a-slow-start.md).

**Eight of the ten fault runs stalled at once,** on a machine that other clusters kept at a load of over 200. Linux shared the processors by session (`sched_autogroup_enabled`), and the whole suite had under 6 of the 32.
Run the suite on a machine of its own. After a stall in "the final log", the checker also reports losses, in the logs that it never got.

**A lone node with a garbled role gave no backup** (`tests/service/node/test_damaged_tables.py`). A node lists the roles once, within about 0.1 s of serving, to look for a node that it replaces. etcd ends if it meets a garbled one.
On a quick machine the test could garble the role before that. It passed 60 times of 60 alone, but with that look delayed by a second it failed 6 times of 6.
Both tests that garble a role now wait for that look first, and with the same delay they passed 6 times of 6.

## Found by reading

- **A settled leader.** Several tests asked once who leads, and a busy machine may be holding an election. They now wait until all members follow the same one.
- **A present worker.** An evaluation gets 503 until the agent has passed its proof. `tests/service/api/test_api.py` wanted 422 for bad designs, and relied on an earlier test to have waited.
  `test_unfinished_fronts.py` then did fail for want of one. `service_in` now waits.
- **A single child.** A supervisor has other children besides its member, so `tests/service/node/test_disks.py` picks the member by its command.
- **Two tests that are expected to fail could pass,** which fails the run too. One looked for the founding of a cluster only in n1's log, though n1 may join the other two.
  The other asked whether a position was among the acknowledged ones, and a repeated write leaves a gap in those. It now asks whether it lies beyond them all.

One test was at first left as it was. `test_a_copy_that_the_majority_needs_is_taken_and_counts_once_it_is_compared` waits 120 s for a node's own pass to reach a changed key behind 5,200 others, and a pass takes only a tenth of the node's time.
The test has taken up to 107 s, though it has not been seen to fail. In three later runs on a busy machine it took 40 s at most, and the pass took 8 and 17 s in the two that were timed.

## An ending that a test of fetches did not foresee

`test_entries_that_the_witness_has_only_in_its_log` timed out in one of three full runs of 0.6.0. By the logs, both other nodes fetched from the leader with the changed key,
and the leader then gave up its own store. That left one store against one, and the leader took neither. The test waits for the witness or the emptied node to say so, and never for the leader.
Its assertions on the witness's sound copy were not reached, so that run shows neither a loss nor its absence.

Alone, the test passes in 9 to 13 s. It had not ended after 40 s in 2 of 14 runs, and in 2 of 16 on 0.5.0. Those runs' logs were not read.

It never timed out in 92 runs on two cores, and did twice in about 100 on five to nine. We kept the logs of one. The other two nodes had started first, so the leader fetched from them, which marks its store as a copy.
A copy that another node disputes is given up, as designed. The leader then saw one store against one, and took neither. We ran the assertions there: the witness was not blamed, and its copy was sound.
So the test was wrong. It now also makes its assertions at that ending, once one of the other two has compared the stores.

## Forced in 0.7.0

**That test of fetches** now holds back each of the three nodes in turn, and requires one ending of each. With the witness last it failed, and that was [a bug](bugs/late-witness-fetches-the-damage.md).
It may be what the unread runs met. With the leader last, two marked stores raced to be given up. After the fix the leader keeps its own, and there is no race.

**A deposed leader's backup** (`test_backups_of_disks.py`) was skipped if the leader stepped down before the write reached it. The leader is now paused while the others are killed.
If the write is still not in its log, all start again and it is deposed anew, before anything is asserted.

**A store that stays full** (`test_upkeep.py`) timed out on starved cores. The test took 3 s for three rounds of upkeep, but a starved node rests up to 8 s between two.
So it took the store for lastingly full while the alarm was only yet to be cleared, and waited for defragmenting that was not due. With rests forced to 8 s it failed in just that way.
It now counts the rounds themselves, and its nodes rest 1 s however busy they are.

**A copy that the majority needs** (`test_leaders_copies.py`) waits for a pass over 163 pages, after each of which the node rests nine times as long as the page took, up to 1 s.
So at 70 ms a page, a sound node would miss the 120 s. That node now rests only as long as the page took. The keys, the limit and the assertions are the same.
The wait was 15 s before and 12 s after, in one run each under different loads. The run of 107 s was not repeated.
A second reading saw that the test then no longer bounds the usual pace, so one in `test_audit.py` now pins that.
