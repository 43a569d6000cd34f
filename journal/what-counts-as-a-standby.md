# What counts as a standby

[The barrier](postgresql.md) counted the synchronous standbys whose `flush_lsn` had passed it. [A primary on an old disk passed it](bugs/a-primary-on-an-old-disk-served.md). We then read the source of PostgreSQL 15.

## What the source says

| Where | What |
| --- | --- |
| `RequestXLogStreaming` | A standby asks for its log from the start of the segment. |
| `StartReplication` | The primary refuses only a start that is beyond its own flushed position, or beyond the fork of an earlier timeline. So a standby that is ahead within one segment is accepted, and one that is further ahead never shows in `pg_stat_replication`. |
| `WalReceiverMain` | Its first report gives the end of its own replay as written and flushed. |
| `XLogWalRcvWrite` | It writes what it is sent over its own segment, and compares nothing. |
| `ProcessStandbyReplyMessage`, `SyncRepReleaseWaiters` | The primary takes a report as it is, and the position up to which commits need not wait never falls. So one false report lets commits return at once, even after that standby has gone. |
| `WaitForWALToBecomeAvailable` | A standby connects when it has replayed all that it holds. If a streamed record does not continue its own, it ends the connection and tries again. |

So `flush_lsn` says nothing of whose history was flushed. Only replay checks that.

## Options

| Option | |
| --- | --- |
| Refuse while any standby is ahead of the primary | Not enough. The primary's own writes pass the standby in time, which then flushes a log that it cannot replay. Alone it is also too much: a replaced primary that rejoins is ahead of a sound one. |
| Wait for `replay_lsn` in every barrier | Right, but every call would wait for replay, and a dump on the standby would stop the service. |
| **Count a standby only if its flush is between the barrier and what it was sent, and it has replayed something since its connection was first seen** | Chosen. It uses the row that was read already. A standby on an earlier timeline is sent nothing beyond the fork, and one with another history on this timeline never replays. |
| **Write nothing until enough standbys have been sent the present position, and none of those is ahead** | Chosen too. Our own writes would spoil the standbys' logs, and remove the evidence. |
| After a restart, wait for so many standbys that one must have every commit | It would close the last case, below. But the old disk does not know who the standbys are: the names include the primary's own, and may be `*`. It needs a record of members that changes by consensus, and would stop the service while one standby is dead. Not built. |
| **After a restart, ask every listed host for its last era** | Chosen. It finds a standby that is more than a segment ahead, or not yet connected, while one that lags follows the old disk. The era holds the timeline, so that a replaced primary's unconfirmed commits do not count. A promoted primary asks nobody, so a failover is no slower. |

A barrier used to fail at once if too few copies were reported. It now looks again until its limit, because after a false report commits do not wait for the sound standbys.

## What is left

An old disk passes if a standby that lags as far follows it, and no host that has the commits can be reached or is listed. With all hosts listed, that takes two failures of three machines. The old disk and that standby then look exactly like a sound pair after a restart, so the only cure is to wait for the third.
PostgreSQL's own first checkpoint is streamed over the standbys' logs before any server connects, which we cannot prevent.
