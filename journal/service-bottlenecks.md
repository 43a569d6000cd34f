# The service's bottlenecks, in turn

All figures are from `python -m benchmarks.service`, with synthetic results the size of real ones.
Three nodes, their servers and the load shared one otherwise idle 32-thread AMD EPYC virtual machine,
without TLS. Ranges are over three runs, some of which lost a sixth of their time to other tenants.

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
