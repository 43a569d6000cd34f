# Frames, calls and timers

## The problem

The whole job on 320 cores kept five nodes at 30 to 33 of their 40 cores, at 11,000 to 18,000 results a second. They still used 20 at 2,000 a second, and 7 when idle.
A quarter of that went to the kernel and the virtual network, which charges by the packet. So 1,000 cores would have been held up by the nodes.

We had set out to pass results as opaque columns. That was the wrong guess.

## The roofline

| | µs | How many a second, at 20,000 results and 125 agents |
| --- | --- | --- |
| A real result's whole way through a partition, in a warm loop. Checking its genome is a third. | 65 | 20,000 |
| One gRPC call after 4 ms of sleep: the caller; etcd. It takes five packets. | 850 to 970; 780 to 880 | About 2,000, by the timers |
| The same call by a bare client of 25 lines, with no threads | 400; 750 | |
| Frames between agents and servers, each of which wakes both ends | Not timed alone | 20,000 to 30,000 |
| A timer on each worker's connection, to see whether its token was revoked | Not timed alone | 8,750 |

Results need 1.3 cores of the servers' 7. On these virtual machines, waking a process with cold caches costs some 350 µs however little it does.
The profile of what is left is flat: no function of ours has 5% to itself. So the things to cut are wakings.

## What changed

A search needs its results soon only while they hold it up: when half of its room for screens is taken, which is so at its start and its end.
Otherwise its tasks say that results *can wait*. Before, agents guessed this from a short answer, which a starved breeder gives too. So overload made everything urgent, and dearer.

| Change | Seen |
| --- | --- |
| While results can wait, a partition commits a third as often, and the breeder reads its log as seldom | By the timers, 240 commits a second fall to 80. The median acknowledgement takes 240 ms for 160. |
| Tokens are checked in the call of another read, and connections wait for a revocation with no timer | 166 reads a second fall to 96. Not timed apart. |
| A change of routes is told by its owner and about seven others, not by all 35 servers | Not timed apart |
| In a large cluster an agent serves one campaign for a quantum of up to 0.6 s, and so speaks to four servers at a time | In virtual time, 0.68 frames a result fall to 0.45 with unequal teams, and 0.51 to 0.35 with equal ones. One agent's shares then swing from 0.6 to 1.5 over 15 s. Five agents together are within 20%. |
| Claims wait while *keys* keep the evaluators busy, and not only scores | In virtual time, an agent's 275 frames a second fall to 132. Wirings that are built twice take 0.4% of the cores, for 0.1%. |
| The pool holds more tasks while claims are slow to be answered | With round trips of 50 ms, idle and repeated work fall from 3.9% to 1.8% of the cores. |
| Breeders' reads and notes are paced by the number of campaigns, and a repeated submission is not checked again | 200 campaigns on four cores, once each: 1,476 to 1,722 a second, and the slowest 1% of acknowledgements 4.8 to 4.1 s. |

The benchmark had hidden the trouble with claims. Its keys took a tenth of a task, and real ones take over a third. It now uses 35%.

With 200 campaigns, [acknowledgements had become slower](held-asks.md#on-32-real-cores). We read that as queueing: three times as many campaigns then had their 64 tasks in flight, on nodes that could save about 2,000 a second.

## On 32 cores

Three alternating pairs of `python -m benchmarks.service table ten ten_with_reads --set seconds=9`. Five nodes, the agents and the readers share the machine, and fill it.

| The first four changes | Before | After |
| --- | --- | --- |
| `ten`: results a second | 15,054; 16,569; 17,954 | 17,916; 19,208; 20,658 |
| µs a result: servers | 474, 433, 405 | 382, 355, 329 |
| etcd | 221, 165, 151 | 146, 136, 119 |
| Breeders and their copies | 756, 656, 631 | 692, 629, 599 |
| Agents, with their invented evaluators | 469, 443, 430 | 421, 392, 380 |
| `ten_with_reads`: the median read, ms | 190, 229, 187 | 97, 103, 96 |
| The slowest 1% | 701, 855, 690 | 380, 382, 451 |

The breeders' row also explains why ten campaigns had [become slower](held-asks.md#on-32-real-cores). A result had cost them 300 to 400 µs, as it still does on four cores,
where no copies are forked. With copies it costs twice that, and on a full machine they gain nothing.

## What failed, or was left

| Option | Seen |
| --- | --- |
| Dealing 64 tasks at a time while results can wait | 18,400 to 22,100 a second against 15,000 to 20,100, with equal medians. Answers already held about 40. |
| Five servers a node in place of seven | About 0.6 of 9.3 cores saved. Three nodes need seven, so the default stays. |
| Keys before scores | A fifth fewer claims' frames, but 7 to 14% of the quick wirings were built twice. |
| Batches twice as long | A fifth fewer frames, but tasks stayed a quarter longer, and a search breeds from older results. |
| A gRPC client of our own | It would save 0.5 of a call's 1.8 ms, or under one core in all, and no packet. |
| gRPC without bandwidth probes, and without its event engine | 850 and 740 µs, in single runs. The second is an experiment's flag, which any release may drop. |
| Looking at the store's size every 3 s while 1 GiB is free | A test rightly found that a disk which fills at once was noticed late. It would save 0.1 core. |
| Two lanes; acknowledgements that wait for another frame | Not built. They should save a third and a sixth of the frames. The first limits one campaign to about 16,000 a second. |

## A status behind the breeder's read

A breeder and its readers share one view of the log, so a status waited for the breeder's read and then for its own: twice a slow disk's time.
A breeder's read that is still under way 40 ms after a user has come is now cancelled, and they share the next.
Overlapping the two was not built: where a busy store takes one call at a time, a third reader would wait for three.
A server that had not read the log for 5 s also began with four batches a lane, and so made three reads in a row. That now holds from 10 s.

## On 1,000 cores, and what is left of reads

With these changes, and with breeding moved to the workers, the whole job saved 40,000 results a second for nine seconds. The nodes used 28 of their 40 cores:
servers and supervisors 12, breeders 4, etcd 3.5, and the rest for the kernel and the virtual network. So our processes take 480 µs a result. **300 is missed.**

**The slowest 1% of reads took 454 ms there, against 100.** We found no stall to blame: on four cores, no server's loop computed for 50 ms at a stretch in half a minute.
A read is a chain of about ten wakings, and each waits for a core. One hot campaign at 120 reads and 800 results a second, with cores to spare, twice each:

| | Median; slowest 1%, ms | Its breeder's server, cores |
| --- | --- | --- |
| **As it is** | 17, 15; 56, 50 | 0.46 |
| No mirrors | 17, 17; 54, 52 | 0.63 |
| A server makes one call to the store in 25 ms | 43, 42; 70, 79 | 0.34 |

With the same cores nine tenths busy, the slowest 1% took 190 to 205 ms.

## The benchmark on one machine no longer shows the service

The search has since become dearer, and [proposes on the workers](proposing-on-workers.md). In `benchmarks.service table` those share 32 cores with the nodes, and take most of them.
Three alternating pairs of `19a6d465` and `d845793c`, with `--set seconds=11` and keys of 35% in both:

| | Before | After |
| --- | --- | --- |
| `ten`: results a second | 13,543; 18,656; 20,743 | **5,329; 5,606; 4,861** |
| Cores of agents and proposers | 7.0, 8.5, 8.8 | 14.9, 23.3, 22.6 |
| Cores of servers | 6.9, 7.6, 7.5 | 5.1, 5.5, 5.3 |
| `ten_with_a_death`: a lane's longest pause, s | 2.3, 1.6, 1.6 | 1.6, 1.4, 1.3 |
| The slowest 1% of reads, ms | 1,279; 786; 702 | **1,529; 1,451; 1,744** |

In four of the six new runs the breeders' time read zero, probably because the starved benchmark counted only after they had ended. So its counts of cores are low too.
To time the nodes, use `throughput` and `agents` on separate machines.
