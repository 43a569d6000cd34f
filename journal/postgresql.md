# The store on PostgreSQL

Most companies have a replicated PostgreSQL, and would rather not run our supervisor around etcd. A trial of 96 lines passed the store's contract, and made 902 commits a second where the nodes make 534.
It also had a trap: with both standbys down, a cancelled commit became readable, and a partition would have taken its head for proof.

## What makes an answer safe

PostgreSQL shows a commit that no standby has in three cases: its wait was cancelled or its backend ended, the primary restarted, or somebody emptied `synchronous_standby_names`. A primary that was replaced also goes on answering reads.

| Option | |
| --- | --- |
| Compare each read's position with `flush_lsn` in `pg_stat_replication` | It needs `pg_monitor`, and our own reading of every form of `synchronous_standby_names`. A replaced primary lists its standbys for up to a minute. Not built. |
| An empty transaction with an id | It writes no log but its commit, and PostgreSQL then waits for nothing. Not built. |
| **A *barrier*: one small synchronous write after the work, on the same connection** | Chosen. The log is sequential, so it vouches for all that was written or seen, and for the primary. It needs no rights. |

A cancelled wait ends in a warning and *success*, so any warning fails the barrier. A wait that ends because the setting was emptied gives no sign, so the setting is read on both sides.

Since every answer has a barrier, the commit itself need not wait. So the head's lock, which orders all commits, is not held during the standby's sync. Otherwise disks of 3 ms would allow 330 commits a second in all, and the service makes up to 400.
Calls that wait share one barrier. Each server has two connections, so that 35 servers fit the default of 100.

## Failing over

- psycopg cancels a call by asking the primary, which may be the silent one. So a call that is overdue has its socket shut instead.
- A backend that waits for a standby outlives its client. Each new connection ends its predecessor by name, or an outage would use up all connections.
- All hosts are tried at once, and the first to pass a barrier wins. libpq tries them in turn, and would settle on a replaced primary, which still takes writes.

## When the log goes back

Cursors already tell a client. But a server holds heads and tallies, and a revision that has gone back and risen again looks like its own. Comparing revisions on reconnecting is not enough, since another server may have written past it by then.
So each run of each primary begins an *era*, with a random name and the revision at which it began. A server notes how far it saw each era, and checks that before every barrier. If any is shorter, it exits.

## Moving

A backup stays an etcd snapshot, so nodes restore it with the code that they had, and there is one format to keep. Its revisions are the positions themselves. The other way, each key's last value is copied in at its position after all jumps.

## What a second reading found

- A server that had seen lost commits got no answer, but its commit still landed in the shorter log, where its guards held. The check now comes before a connection's first call too.
- A try at a replaced primary waited in its barrier for ever, so one address that follows the primary was never dialled again. Each try now has a limit, and so has each command.
- The wait for standbys goes by a flag that only the checkpointer sets. So just after `synchronous_standby_names` is *set* by a reload, a barrier can pass with no wait.

A second reading reproduced the last by holding the checkpointer. The suite also showed that a server which started during a failover ended with an error. We first made the test wait, which only hid that. Commands now try for a minute while any standby answers.

## The barrier needs a witness

We had trusted a commit that returned with no warning between two readings of the setting. That is a list of the ways in which a wait can be skipped, and the checkpointer's flag showed that the list was short.

| Option | |
| --- | --- |
| Tell operators to set the names before promoting | Our first answer. Patroni sets them after, so it was no cure. |
| Wait for a checkpoint after each reload | Minutes of silence, or a superuser's `CHECKPOINT`. |
| Watch from a second connection until the barrier is seen in `SyncRep` | A race against standbys that answer in under a millisecond. |
| **After the barrier, count the synchronous standbys whose `flush_lsn` has passed it** | Chosen. It takes the place of the second reading of the setting, so it costs no round trip, and the handler of warnings is gone. |

It is the first option of the table above, which we had dismissed too quickly. With the barrier's write before it, a replaced primary's stale list cannot pass, and only the leading number of the setting needs reading.
The price is one grant, `pg_read_all_stats`. It also covers releases before 15.13, which may not wait just after a start.

## Figures

With a primary and two standbys on one busy machine, in one run: twelve writers in one process made 1,030 guarded commits of 20 kB a second, and that process was the limit. The first commit came 0.1 s after a promotion if the old primary was killed, and 2.3 s if it was paused.

`benchmarks.service flood`, with six servers and six partitions, in turns on one machine whose cores were all busy: three etcd nodes saved 27,300, 27,400 and 28,400 results a second, and PostgreSQL with two standbys 32,100, 23,000 and 29,100.

Ten teams' record kept every promise through nine faults, in its first run. All partitions saved again 1.4 s after a promotion if the old primary was killed, 3.9 s if it was paused, and 3.1 s if it was only cut off from its standbys.

## Not done

Ended campaigns do not move to files.

The barrier has since been [held against PostgreSQL's source](what-counts-as-a-standby.md), and writes [only to the log](bugs/a-database-that-could-not-write-stopped-reads.md).
