# What a call to the store costs

## The problem

Ten campaigns should save 40,000 results a second, at 300 µs of the nodes' time each. On one 32-core machine that also ran the agents, they saved 14,000 to 18,000, at 1,050 to 1,370 µs.
**Both targets are still missed.** [busy-cores.md](busy-cores.md) has the earlier attempts.

## The roofline

| Work, in a warm loop | µs |
| --- | --- |
| Decoding a result of 1,140 bytes | 4.7 |
| Checking it, of which its genome takes 9 | 15.4 |
| Encoding it again, and making its row | 6.7 |
| Compressing it for a commit | 2.8 |
| Repacking: splitting it into fields; compressing those at level 6 | 5.0; 11.7 |
| **A result in all** | **46** |
| One gRPC call with 2 ms of sleep before it: the caller; etcd | 660 to 730; 660 to 720 |

So the results themselves would need two cores at 40,000 a second, and handling them as columns could save one at most. One call costs as much as 30 results, whatever it holds.
By their timers, 35 servers made about 2,500 a second, which is 3.4 cores. **An idle cluster of five nodes used 3.1 cores.**
The rest is frames: with 125 agents a frame holds one or two messages, and each wakes a server with cold caches. Its profile is flat, with 55% in the interpreter and 9% in the kernel.

Of the 110 µs that servers had gained since 0.5.0, a profile shows the checks of results at 9% of their time, the marks' messages at 7 to 10%, and the cursors' sums at 1%. That is about the whole of it.

## Each change

| Change | Seen |
| --- | --- |
| Heartbeats twice a second, not four times, and with no second copy or marks, since no promise rests on one | Idle, 3.1 to 2.1 cores, in single runs |
| A server that has work reads the directory half as often. Repacking reads 512 KiB at a time, and merges up to eight runs in a commit. | Not timed apart |
| Repacking at zstd's level 3 | 8.8 to 2.3 µs on real results, for 120 bytes in place of 114 |
| A read waits 25 ms for the call under way, before a further one is made | With 5, 2 and 1 calls at once, a hot campaign's server made 140, 110 and 83 a second for its 200 reads, and the slowest 1% took 197, 194 and 148 ms. The last two also shared the breeder's reads. The kept rule is one at once while calls are quick. |
| A stored score takes two reads in a row, not three; checks of a genome's tiers are cached | Not timed apart |
| **Failed:** gRPC without its bandwidth probes, and with its minimal stack | 680 to 760 µs a call, as before |
| **Not kept:** keeping gRPC's callable, and sending bytes that are already encoded | A tenth of the caller's share, of which the encoding cannot be saved |
| **Not built:** half as many commits | It would add 25 ms to each round trip of a search, and the real job's nodes are not short of cores. |
| **Not built:** a client of our own, with no threads | It was [replaced by a library](calling-etcd.md) once, and was no cheaper. |

## On 32 cores

Three alternating pairs of `benchmarks.service table ten --set seconds=11`. The new commit had quorum reads, the first three rows above and the cached checks, and also held asks, but no bounds.
The agents took 9 to 12 of the cores, and the machine was full.

| | Results a second | etcd, µs a result | Servers | Breeders | Frames to agents, a result |
| --- | --- | --- | --- | --- | --- |
| Before | 14,129; 16,543; 17,801 | 332, 244, 225 | 575, 502, 471 | 391, 321, 304 | 0.66 |
| After | 14,526; 14,871; 20,160 | 224, 213, 147 | 573, 566, 436 | 379, 376, 289 | 1.0 |

etcd's cores fell by a quarter. The rate and the servers' time did not move beyond the noise: the further frames probably took what the calls gave. The later changes have not been timed there.
