# Reading a front that orders have changed

## The problem

[One cost a wiring](one-cost-a-wiring.md) expected orders to overrule prices seldom, and so worked such a front out afresh from the whole stage. In the whole job nearly every campaign had such orders.
The slowest 1% of reads took 1.5 s, where 0.8.0's took 0.6, and those of screen fronts 2.1 s. Statuses took 0.27 s. On one node that work was 21% of the servers' samples, and one mirror was busy in 86% of its own.

| Part | Share of the servers' samples | Cause |
| --- | --- | --- |
| Reading the log again | 8% | Each stage had a cursor of its own. So each read made a second call to the store, and the first read the whole log, in the middle of the job, on the home and on both mirrors. |
| The front | 8% | A Python loop over all keys, and then the front of up to 55,000 screens |
| Its lines | 4.5% | Two dictionaries and a sort of all members, even if nothing had changed |
| Compressing, which every front needs | 6.4% | |

**The roofline.** Between two reads of a busy campaign come some hundreds of results. Only those and the front's few thousand members need be touched, which is about 3 ms.

## What changed

- **A view hands its pages on.** If it began at the log's start, it keeps each stage's scored results as they come, in blocks of 64. It stops if none of the first 512 has a floor for its price, so a quote without floors pays only for those. A view that began at a checkpoint still reads the log once, and then takes pages too.
- **The front moves in steps.** A result can join only if it is new, its own cost has changed, or that of a member which beat it. A past front is the same step from nothing.
- **Members keep their lines,** and come nearly sorted. An unchanged front costs nothing.
- A child process unpacks the lines for the contenders. At a million results that had held the event loop for 0.8 s.

## Figures

`python -m benchmarks.front_reads` replays a real log, and reads both fronts after every 300 results. These are processor times on a busy machine, with old and new in turn, three times each. They include following the log. Every answer had the same bytes.

| Screen fronts | In all, s | Slowest 1%, ms | Slowest, ms |
| --- | --- | --- | --- |
| Team 03, before | 5.3, 5.6, 3.8 | 61, 71, 46 | 423, 440, 258 |
| After | 3.1, 3.1, 2.1 | 41, 36, 22 | 82, 84, 52 |
| Team 09, before | 11.2, 7.9, 10.6 | 89, 62, 85 | 293, 195, 295 |
| After | 4.1, 4.2, 5.2 | 35, 46, 42 | 49, 75, 77 |

Fine fronts took about half as long too. The change was written on the logs of teams 01 and 02. Its parts were not timed apart, and the second call to the store costs next to nothing in this replay.

## What failed, or was left

| Option | Verdict |
| --- | --- |
| Finding the new orders by a difference of sets | With 15,000 orders that was a third of a read, in cache misses. Orders come in the log's order, so the new ones are a list's end. |
| Keeping those results once the campaign is archived | A server that had followed the log then gave other contenders than one that had not. They are dropped. |
| Fetching a returning member's line from the store | It saves about 280 bytes a screen, and costs a call for each. Not built. |
| Compressing only the runs that changed | It takes 5 to 8 ms here. Runs alone [came to a fifth more bytes](reads.md#encoding) with gzip, which the tunnels would charge for. Not built. |

## What stands in the way

Over the logs of teams 01 and 09, a home's event loop now stood still for over 18 ms 11 and 57 times, and for 0.16 s at most. The longest are the last summary, the contenders' trip to a child, and an order that brings many results back.
The rest of a server's profile is flat, [as before](results-in-bulk.md). A read still waits for up to two calls to the store, and for about ten turns of two event loops.

In the next run of the whole job, which also wrote debug logs, a typical read took 0.09 s, the slowest 1% 0.51 s and the slowest 1.1 s. So the target of 0.1 s is still missed.
Two nodes ran about half as fast as the rest, and had one core in eight idle. Their typical answer took 100 to 150 ms, against 40 on the others and 14 once the searches had ended.
Both mirrors of the busiest campaign were on one of those two. A campaign's mirrors are now on different nodes, and what that gains was not measured.

Letting the kernel favour servers was tried on one node of three cores, and none of it was kept.

| Breeders and upkeep | Slowest 1% of reads in each run, ms |
| --- | --- |
| As they are | 229, 176, 199, 242 |
| Scheduled as batch work | 124, 266, 191 |
| With long time slices | 368 |
| Ten steps nicer | 141, and 123 as batch work too |

The last may be a real gain. But it would put breeders below the evaluators on a shared machine, and so slow the search.
