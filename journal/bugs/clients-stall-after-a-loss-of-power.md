# On slow disks, a change takes longer than its caller waits

Kind: hang. Status: fixed.

Found by `test_promises_are_kept[power]`, which broke `resumes` in one full run on a busy machine. After `power_while_rejoining`, fifteen partitions saved results and one had no work for 120 s,
because its teams did not get to their next campaigns. Reads of results often got 503, "This server holds as much as it can". Relayed requests timed out, and an archive took 59 s.

That record is lost, but the same signs come with no loss of power. Two runs held each of etcd's syncs for 0.2 and 0.3 s, with `--budget=30` on shared cores, and called `Rig.saving` again and again. Both stalled.
In the one that was traced, the two partitions that saved nothing had only finished campaigns. The fault `power_on_slow_disks` holds syncs for 0.2 s too, so it can fail in this way.

Cause: With syncs of 0.3 s a read of the store takes 3.7 s, as it goes through Raft's log and needs [two copies](../two-copies.md). A change makes many such calls in a row. A submission makes seven reads
and two commits, and even its repeat made five reads. The harness's teams wait 15 s for an answer. So they got none, though the server went on and made the change. By its code, the Python client would give up as well,
with `Unreachable`, once each try takes over 10 s.

Of those 3.7 s, about 0.7 s is a wait for one of the server's five readers. The rest is two or three calls to etcd in a row. A change goes on when its caller leaves, so a repeat does not start from nothing.

Tried: A repeated submission now reads its receipt and the status together. An extension reads what was spent only if it lowers the budget. The status of a campaign that a server has seen running
in the last 30 s takes one read, and not two. So a repeat of either takes three reads. These were answered within 15 s, with syncs of 0.2 s. Other work on the machine differed between the two runs.

| Request | Before | After |
| --- | --- | --- |
| Submissions and their repeats | 5 of 56 | 27 of 64 |
| Extensions | 3 of 15 | 4 of 6 |
| Archives | 3 of 13 | 4 of 24 |

It was not enough. That run stalled in its second wait, with three teams trying to archive throughout. An archive is refused if a user's result is saved between the download and its last commit,
and the harness's readers keep evaluating.

Fix: Any request that asks gets a 102 every second, and archiving first closes the campaign to evaluations. The Python client and the harness's teams use both. See [the options](../changes-on-slow-disks.md).

Wrong guesses were that the allowance for answers leaks, or stays taken by reads whose peers lost power. Its 503s are a sign of the slow store: it lets a team read 14 logs at once on a server,
and the harness starts over three a second there.

Tests: `tests/service/api/test_patience.py`, `tests/service/core/test_closing.py` and `tests/service/core/test_slow_store.py`.
