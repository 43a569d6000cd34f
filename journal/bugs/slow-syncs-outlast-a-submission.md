# On PostgreSQL with syncs of 3 s, a submission takes about a minute

Kind: a wait. Status: open in part.

Found by the record with real workers on PostgreSQL, in which no new campaign began while the primary's syncs took 3 s. That record was then given endless campaigns, which hid it.

Cause: No answer is used before a barrier has passed, so a read takes a sync too. A call waits for the barrier under way and then for its own, and each waits for the sync under way, which makes up to 12 s. A submission made twelve calls in a row.

| Calls | Now |
| --- | --- |
| The token, and whether this request was already made | As before |
| That again, and the room in the store | At once |
| A read and a commit to take a turn at the partitions | Given up after 4 s, since only the balance depends on it |
| A read and the commit | As before |
| Four reads for the status | None. The status as of the commit is known. |

So five are left, and 4 s.

**What is open.** A program that gives up after 15 s, and does not send `Prefer: processing`, still cannot submit. The token must be looked up before a file is parsed, and then the commit follows, so two calls are the least that any design needs.
Its submission may still land, and a repeat with the same `Idempotency-Key` is answered once the disk is quicker.

**We guessed wrong** that this would let the record do without its endless campaigns. It stalled as before, and the servers' logs show that no team had tried to submit. Each was waiting to see its last campaign end, by statuses that it gives up after 15 s.
A relay waits 5 s for the home, and then opens the log itself, in several calls. A new breeder also makes about ten calls in a row before its first task, so even an instant submission would save nothing within that record's two minutes. The endless campaigns stay.

Tests: `tests/service/core/test_slow_submissions.py` makes every call take 12 s. It is expected to fail for a caller with 15 s.

Cost: On such a disk, campaigns' lanes are spread over the partitions by chance.
