# Changes on slow disks

## The problem

With syncs of 0.3 s a read of the store takes 3.7 s, and a submission makes seven reads and two commits. Callers gave up after 15 s and asked again, though the server
had gone on and made the change. Three teams also tried to archive throughout, and were refused each time, because some user's evaluation was saved between the download and the last commit.
[The bug](bugs/clients-stall-after-a-loss-of-power.md) has the traces, and the earlier attempt to make fewer reads, which raised the submissions answered in time from 9% to 42% and still stalled.

## Telling the caller

| Option | |
| --- | --- |
| Fewer reads in a row | Tried. Any fixed number is too many for some disk. |
| A longer timeout | A paused server would then hold every client that long. |
| A 102 each second around each route's work | Evaluations had this. It left out the token's look-up, which is one of the slow reads, and each route had to remember it. |
| **A 102 each second for any request that asks, until its answer begins** | It shares the timer that ends abandoned reads, so it costs no task. |

Reads get it too, since `archive`, `delete` and `score` each begin with one. A paused or dead server sends nothing, so clients leave it as soon as before.
One that is cut off from the store answers 503 when its own calls run out. It stays a matter of asking, as some HTTP clients take a 102 for the answer.

## Closing a campaign to archive it

| Option | |
| --- | --- |
| Download only the newest results again | It shortens the race, but on slow disks even the commit is longer than the gap between evaluations. |
| A refused archive closes the campaign | Old programs would gain, but a mistaken request would shut users out, and the first download is wasted. |
| A note that servers read before an evaluation | One that is under way would still land. |
| **A time in the control record** | Every commit of results is guarded on that record, so none lands after it. |

Whoever closed it may die, so the first evaluation after that time opens it again. Only waiting depends on a clock: partitions look at whether the field is set.
An evaluation looks only once it has been refused, so an open campaign's cost no further read.

## Verdicts

Streams give the stage `final` only when asked, and a campaign ends with such results. So a program written for 0.5.0 could never have archived one: its last position was always too early.
The summary keeps every verdict in full, so a bare position may now end before the search's own. A later stage that the summary does not keep must not be let off in this way.

At first every verdict was let off, with cursors too. The next run of the `power` faults broke `durable`: a user's final evaluation was saved after a download of all stages, and the archive was accepted.
The verdict could still be read, but the archive lacked it. So a cursor must cover everything, and users' verdicts always count. An old program is refused, and told what to add, if a later question's verdicts end the log.
