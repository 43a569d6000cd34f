# Paths by bits, dealt flows and queues

## The problem

After [the last round](cheaper-runs.md) a fine score took 0.1 to 0.75 s on light teams, and 2.6 to 2.8 s on teams 09 and 10. The aims are 0.1 and 0.7 s.
One score of each team took 9.1 s in all, on twelve random re-checks of a whole job. No part had a fifth of it.

| Part | Seconds | Its roofline, and how it was counted | After |
| --- | --- | --- | --- |
| Hashing, and listing the loads | 1.56 | About 0.3: 2 ns a hop, for a look-up and an addition | 1.15 |
| Replays | 1.04 | Not known for flows that are followed. See [queues](#queues). | 0.45 |
| Paths, with a failure's | 1.01 | About 0.1: one bit for each link and row, and two bytes for each node and row | 0.40 |
| Pacing | 1.00 | Its solves, which grow with the tasks, the transfers under way and the watched links | 0.88 |
| The screen, again | 0.94 | 0, if the task brought it | 0.87 |
| Spraying | 0.60 | 8 ns for each link and group of twins, where 2 would do | 0.36 |
| Routing to leaves, and merging resources | 1.50 | | 1.35 |
| Sorting flows, and choosing spots | 0.63 | | 0.60 |

All times are processor times on a machine with more busy processes than cores, where equal runs differ by a fifth. The last column includes the other choice of runs that [priors](priors.md) brought.

## Paths

On a wiring whose GPUs forward, the table of ways has 18,000 nodes by 1,200 rows. It took 0.4 s, and again for each workload's failure.
The search wrote each distance across the cache lines, the table was then turned round, and every row of every node was hashed to find equal ways.

Now a set of rows is a string of bits. A node keeps three of them, for the remainders of its distance by 3, and a link's rows are three ands and two ors a word.
A node with at most four neighbours needs no hashing, since its way is the mask of those that lead on. Sets are filled link by link, where each had looked at every link.
Team 10's paths went from 790 to 235 ms a score, and team 01's from 32 to 18. The bits of the scores are the same.

## Hashing

These are nanoseconds a hop, in a bare loop that lists no loads.

| | Packed, with 80 to 500 flows between two leaves | Scattered, with 2 to 16 | ZCube, scattered |
| --- | --- | --- | --- |
| Waves, as before | 5.5 to 9 | 8 to 11 | 32 |
| Each flow to its end | 7 to 11 | 10 to 12 | 65 to 70 |
| The same, with a multiplication for the hash and the first look-up shared | 3 to 5.7 | 5 to 8 | 60 |
| The same, with a table of twice the size that saves two look-ups | 2.4 to 4.7 | 4 to 6 | 34 to 42 |
| **Failed:** the third row, with a list of the links that were touched | 5.4 to 10 | 9 to 14 | 85 |
| One fused loop over a wave | 5 to 8 | 8 to 11 | 56 |
| **Dealt:** a node counts how many flows draw each link, and passes those on together | 1.4 to 3.7 | 7 to 16 | 110 |

The third row (`experiments/depth_first_hashing`) was built into the product, and gained nothing at all. The list of touched links and the tests for forwarding and for uneven speeds took back what it saved.
We had guessed that stores were holding up later loads. A bare histogram takes 0.9 ns, so it is only the count of instructions, and on ZCube the cache misses that a wave overlaps.

So a bundle is dealt only if it has two flows for each link of the node, and the rest go in waves as before. A dealt flow has no path of its own, so a seed that will be replayed deals only the all-to-alls that its replay samples anyway.
A packed seed of a dense job went from 2.9 to 1.6 ms, and from 7.2 to 2.8 with halving-doubling. Dealing from half a flow a link was slower than not dealing.
A byte marks each touched resource, which spares a sketch the scan of all loads. Where GPUs forward, only their ports are now kept apart, and their host links if those can bind.

**Not built: an all-to-all's loads from their moments.** It needs the mean on every link, which is a spray, at 8 ns for each link and group of twins. Dealing 16 flows a link takes about 35 ns a link, and most runs have one seed.
So it would gain little but on scattered jobs, where the spray is the dearer half already. Its variance also needs each flow's chance of each link, squared, which no spray adds up.

## Queues

A scattered job's replay lets each hot spot serve its transfers on its own. That went through the max-min solver, at 65 ns for each spot and step, and the last round reckoned that a dense loop would gain 1.6 times.
That reckoning kept the spots' own events. But a spot gives all senders the same rate, so a transfer with b bytes left needs the sum of usage x min(their bytes, b) over the spot's transfers.
An end changes none of those sums, and a start adds one term to each. So only starts are met, each in one pass over sixteen spots at a time, at about 10 ns for each transfer under way.

| A fine score's replays, ms | 01 | 03 | 06 | 08 | 09 | 10 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 59 | 183 | 48 | 92 | 131 | 77 |
| After: followed, and queues | 34, 3 | 96, 7 | 5, 2 | 25, 8 | 70, 42 | 35, 20 |

Team 09 runs more scattered jobs in the second row. Queues need no window either, so they are exact to five digits.

## A light replay

Each option by itself, on 227 replays of random re-checks. The misses are against the final stage's replay of the same seed, as root mean squares in percent.

| | Packed, dense | Packed, experts | Drained, experts | Scattered, dense |
| --- | --- | --- | --- | --- |
| As before | 45 ms, 0.21 | 68 ms, 0.45 | 77 ms, 1.95 | 40 ms, 0.62 |
| Bunches of all the time to the next change (80% was chosen) | 34, 0.25 | 65, 0.46 | 74, 1.95 | 28, 0.61 |
| A window of 30% | 37, 0.27 | 65, 0.45 | 69, 1.96 | 34, 0.68 |
| The fewest micro-batches | 41, 0.21 | 62, 0.51 | 68, 2.45 | 37, 0.62 |
| A fifth of the work | 25, 1.50 | 39, 1.27 | 39, 2.70 | 25, 1.13 |
| Flows not followed | 17, 1.43 | 16, 0.80 | 22, 2.42 | 35, 0.62 |
| No replay | 0, 0.50 | 0, 3.03 | 0, 5.49 | 0, 2.83 |

- **Failed: a quarter of the sampled messages.** It saved a fifth of a replay, and made team 03's drained jobs 0.2% faster still.
- **Failed: foretelling a correction by the sharing between switches alone.** The whole distance from the lower bound does better: a correction is a fifth of that, as a root mean square.
- **Failed: adding back what cool links would cost.** Light replays of 129 packed and drained jobs were too fast by 4.5% of that distance. Adding 4% mended a third of team 03's miss, and made team 10's scores 0.5% too slow.
- **Failed: replaying less where a job weighs less.** Team 09's packed jobs were then 0.2 to 2.9% too slow, and a tenant that shares no link seemed slowed by 0.3%.

## Checks

Of 208 first checks in final scores, those of jobs whose weight times that distance was under 0.6% took 46% of the time. None moved its score by more than 0.054%, and the median by 0.000%.
Above 1.2% they moved it by up to 0.9%. So none is made below 0.5%.

## What stands in the way

- A light team's score is five to seven runs, each of which routes, hashes and paces 16,384 GPUs in 10 to 40 ms, and two or three replays. The aim leaves 80 ms for all of them.
- The screen is made again, and is an eighth of the time. Most of that is the search for the worst switch, which a saved screen does not name. A task could bring both.
- On team 09 one far wiring in ten paces 66,000 tasks with 45 transfers under way, for up to 0.8 s a seed.
- The wiring's symmetry does not help where flows are hashed, since each link has its own luck. Sprayed links that are loaded alike were merged already.
