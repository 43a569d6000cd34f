# The service's bottlenecks, in turn

All figures are from `python -m benchmarks.service`, with synthetic results the size of real ones.
Three nodes, their servers and the load shared one otherwise idle 32-thread AMD EPYC virtual machine,
without TLS. Ranges are over three runs, some of which lost a sixth of their time to other tenants.
From section 5 on, figures are single runs of `table`, and fronts have the size of real ones too.

## 1. Commits, not results

etcd's cost goes with transactions. [log-layout.md](log-layout.md) has the wrong guess and the cap of
400 commits a second. That cap costs latency: 20,000 results a second into one campaign were
acknowledged at p99 38-65 ms with a commit every 20 ms, and at 57-60 ms with one every 40 ms.

## 2. Overload turned into collapse

Offered 50,000 results a second by 1,000 agents, each connected to each of 12 servers, the first
version saved 21,000 and 29,000 a second and failed its third run. With the cap it saved 27,000 to
40,000, at p99 10-13 s, and partitions changed hands though nothing had died.

A result costs a server about 200 µs, and no part of that is large: four WebSocket frames, each a
system call, make about half. Frames cannot be batched, as one connection carries only a few results
a second. With 16 partitions on 12 servers, four servers had 6,250 results a second each and perhaps
a campaign's log to follow too, which is more than one core. Past that point each turn of the event
loop handles all that arrived during the last, so turns grow without bound. A commit or a heartbeat
needs several turns, so they time out, workers send again, and peers take over.

Three changes followed. A turnstile admits 128 messages a turn. Campaigns go to servers with fewer
partitions. And the rate is met by more processes, which is what the design is for: with 18 servers,
18 partitions and 128 agents (2,304 connections), each server saved within 2% of an equal share.

| 50,000 a second offered | Saved a second | p99 |
| --- | --- | --- |
| 18 servers, before the turnstile | 49,900-50,100 | 144-369 ms |
| 18 servers, with it | 49,800-50,000 | 103-185 ms |

The best figure came in the run that lost no time to other tenants, with the machine four fifths
busy, so 100 ms is missed narrowly. The turnstile was not measured again on the 12 overloaded servers.
Next would be a cheaper WebSocket implementation, or a claim that rides on an earlier submission.

## 3. Reads wait for writes

A linearizable read waits until etcd has applied what it has committed. A status made three reads one
after another (the one under way, its own, then the progress notes), and a stored score four. Now the
notes come in the same read as the log, and a score that the index knows needs one.

| 500 reads a second, beside 5,000 results a second | Status, p50 and p99 | Front | Score, p50 |
| --- | --- | --- | --- |
| Reads in turn | 27-35 and 85-109 ms | 21-25 and 62-88 ms | 37-47 ms |
| Merged | 15-24 and 37-82 ms | 15-24 and 43-78 ms | 17-26 ms |

Scores have no p99 there: by a mistake in the benchmark, since mended, some asked for designs that
were not saved, with no worker to score them. 5,000 a second is about what 1,000 cores produce. Beside
20,000 a second on 18 servers, before this change, reads had p99 1.2-3 s (18 s in a run that lost much
of its time to other tenants), and acknowledgements rose to p99 350-490 ms, though the rate held.
That has not been traced.

On a shared machine at a load of 55, with 200 finished campaigns of 5,000 results stored and 3,000
results a second arriving, 500 reads a second of all three kinds had p50 28 ms and p99 120 ms.

## 4. One breeder

With screens of 100 ms, 400 workers need 4,000 tasks a second from one process, and the search spends
about 180 µs on each. They were 78-93% busy in the median second, against 59% before the changes in
[worker-protocol.md](worker-protocol.md) (on a busy machine). Ten campaigns kept 1,000 workers 96-99.7%
busy. Both are the first 12-14 s of campaigns, so they leave out the tail.

A model of a generation barrier, with free scheduling and the same 40-fold spread, keeps those 1,000
workers 27% busy with generations of 100, and 99% with generations of 400 or more: the other nine
campaigns fill each one's gaps. So the barrier costs little only when generations are large and the
cluster is shared.

## 5. A task for each frame

With 1,000 connections, half of a server's time went to aiohttp's WebSockets: a task woken to
receive, another to send, a future and an event for each, all cold in the cache.

| Option | Verdict |
| --- | --- |
| picows | Has callbacks, but its public interface wants a port of its own, and our token check awaits the store. It brings two more dependencies. Read, not built. |
| A plain length-prefixed stream | Simplest, but the fault checker and anyone's own worker speak WebSocket. |
| A claim that rides on a submission | Different keys go to different servers, so it saves nothing. |
| **aiohttp's handshake, then our own frames** | 170 lines, tested against aiohttp's writer. |

With that, 12 partitions for 12 servers instead of 16, and routes repeated to a twelfth of the workers
in each round instead of to all at once, 1,000 agents saved 49,700-49,900 a second at p99 96-175 ms.
Before, they had collapsed at 27,000-40,000.

## 6. Reads that multiplied

A campaign's log was followed three times: for its search, its front and its index. A cold home could
take longer than the relay's 1.5 s, whereupon every other server began to read the whole log too. That
is our explanation, from the code, for the reads that took seconds. We removed it rather than trace it.

Now the home is the breeder's server, and readers share the breeder's view. The catch is `done`: a
reader may advance the view while the search is deciding, so the guards and the control record are
taken before that step, and repacking follows what the search was told, not what was read. Working
this out showed an older flaw: a read of several rounds could pair a later control record with
earlier counts.

| 500 reads a second beside 20,000 results | Front | p99 |
| --- | --- | --- |
| Shared view, 12 servers that all own a partition | 0.8 MB | 159-175 ms |
| 18 servers, campaigns on the six without one, fronts sent uncopied | 0.9 MB | 131 ms |
| A read shares any refresh that began since it arrived; lanes repacked in turn | 0.9 MB | 66 ms |
| The same with the front updated in place, but of real size | 2.5 MB | 249 ms |
| 21 servers, so that ten campaigns seldom share one | 2.5 MB | 102 ms |

The old benchmark had flattered us twice: its fronts were a tenth of the real size, and it used the
administrator's token, which needs no read of the store. A store call takes about five turns of the event
loop, so whatever lengthens turns is multiplied. That is why separating the kinds of work beat tuning them.
Two much-read campaigns on one server still fill its core.

A cold server starts from a checkpoint at most 50,000 results old: 0.8 s for a million, against 8-11 s.

## 7. etcd's own batches

Moving the campaigns away made acknowledgements at 50,000 a second *worse* (p99 215 ms), though no
server was over 80% busy. We had guessed that servers were the limit. Timing each call showed loop lag
of 10 ms and commits of 78 ms at the 99th percentile, and reads as slow as commits.

| 50,000 a second | p50 | p99 |
| --- | --- | --- |
| As it was | 55 ms | 131 ms |
| The stores in memory instead of on the one disk | 33 | 94 |
| `GOMAXPROCS=4`, `GOGC=400` | 41 | 260 |
| No repacking or checkpoints | 33 | 58 |
| **etcd syncs its file every 25 ms instead of 100** | 37 | 67 |

Leaving the repacking until later would pass the benchmark and fill the quota. The 67 ms was a good
run: later ones gave 84-137 ms, and 200-370 ms on a contended host.

With 4.5 GB stored there are stalls of up to 0.8 s, in reads and commits alike, even at 5,000 results a
second. A map for bbolt's free list did not remove them. With the stores in memory they go (p99 65 ms
for acknowledgements and 60 ms for reads), so they come from the disk, which three members share here. Compacting
100 keys at a time instead of 1,000 gave 124 and 111 ms, but the restart then took 15.4 s instead of 8-9. That
was one run on a contended host, so the default stands until both are run in turn.

## 8. One breeder again

| Screens of 50 ms, which need 8,000 tasks a second | 400 workers busy, median second |
| --- | --- |
| At first: the status's measure of trust took 30% of the breeder's time | 41-43% |
| A cheaper search, and the log read after every 32 reports | 52% |
| Breeding ahead between steps, up to an eighth of the leases | 60% |

The process is then 90% busy, and the proposer is 58% of that. Moving the proposer to a second process
would give about 1.5 times as much, by that profile, at the price of a path that the simulation does not
run. It was not built: 4,900 screens a second is a whole campaign in 20 s. With screens of 100 ms the
workers are 99% busy in the median second, but 81-84% from end to end, since a campaign of 50 s has 3 s of
start and a 7 s re-check at its end. Ten campaigns keep 1,000 workers 96% busy, tails included.

A team with 40 campaigns got 0.40 of its share between 10 and 20 s after they were submitted, and 0.98
after 30 s. We take that for paying back its early start.

## 9. Counting work that died with its witness

Only a partition's owner knew of a claim. Each batch now lists the open ones, and a new owner counts a
repeat when it grants one of those keys to another attempt. The simulation's seed 170 broke that with no
fault at all: a claim was released after the batch, and the partition then moved. So an inherited claim
counts only if its worker is not connected. Committing each claim would be exact, and double the commits.

## 10. The table again, and the next bottleneck

After [gRPC](calling-etcd.md) and [less old data](old-data.md), on the same kind of machine. The changes were
not measured one at a time, except for the client.

| 99th percentile | Before | After |
| --- | --- | --- |
| Acknowledgement at 50,000 a second | 84, 94 and 137 ms, over 10 s | 82, 122 and 85 ms, over 40 s |
| The same with our own gRPC client, between the first two of those | | 154 ms, in a run that lost 0.8 cores to other tenants |
| The same with 4.5 GB stored | 290 ms | 59 and 73 ms |
| Reads beside 5,000 a second, with 4.5 GB stored | 540 ms | 48 and 66 ms |
| Reads beside 5,000 a second, with little stored | 47 ms | 437 and 424 ms |

The last line is worse, and we read the logs of its second run. The row begins with a flood at full speed. Once that is
compacted away, most of the file is free pages, so each member defragments: 56 to 67 s into the row, which is inside the
timed windows, whose slowest calls took 0.5-0.6 s. With a minute of history the pages would have been freed only after the row had ended. With 4.5 GB stored the
waste never exceeds what is in use, and nothing defragments. We left the benchmark as it is. Next would be to
defragment only a member that is idle or near its quota, since free pages are used again anyway.

Two figures moved the wrong way and have not been traced. The first front of a million results after a restart took
2.0 and 3.8 s, against 0.8 s. And 1, 3 and 6 servers saved at most 6,500, 17,500 and 32,000 a second, against 8,200, 21,600 and
43,600, while 12 and 21 were unchanged. Those are single runs, on different days. That test caps what is in flight, so grpcio's two
further turns of the event loop are a suspect.
