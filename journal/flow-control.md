# Flow control between workers and servers

## The problem

On 1,000 cores, three runs of five never finished. Workers [repeated every unanswered message each second](bugs/repeats-swamp-a-slow-partition.md), so a partition that fell a second behind read little but repeats.

No benchmark on one machine could show it, because real proposers take the cores long before the nodes are busy. `benchmarks/service/cheap_search` now makes proposing nearly free.
The `saturated` rows use it, alone or with a node that is stopped for 60 ms of every 100, a stopped leader, or 30% of the agents frozen.

## The options

| Design | Outcome |
| --- | --- |
| Wait longer the more are unanswered (`experiments/backoff`) | 25 to 27 results a second of a possible 40, in the model. A message that a new owner drops can wait 15 s. |
| Repeat only on an answer, a new connection or a new epoch | Not built. One overlooked drop would hold a task for ever, and the simulation, which loses single messages, would have had to be weakened. |
| Number and acknowledge every frame, with a window of frames | Not built. Renewals and reports have no answer, so it adds frames, and the nodes' cost follows frames. |
| **An echo, sent only when an answer is a second late** | Chosen. Over 36 of 40 in the model, where the old way saved none. It sends nothing while answers are prompt. |

## What was built

- **No repeat before a receipt.** A server sends an `echo` back once it has read all before it. The worker then waits as long again, up to 5 s. Reports of put-off wirings and requests for texts also wait for it.
- **Drops are answered** with `busy`, so a message that reaches a new owner too early comes again in 0.2 s, not 1 s.
- **A window of claims** for each partition. Submissions follow grants, so they need no window of their own, which would have limited the rate on slow disks. Renewals, re-checks and users' evaluations pass the backlog, which waits at the worker.
- **A server's lag counts against no worker.** That is the wait at its turnstile, and its [breeder's slowest recent step](bugs/slow-breeder-takes-back-its-leases.md).

Each has a test that fails on the old code. With real processes they were measured only together.

These timers were read and left alone. Asks, renewals and notes about pieces have a fixed rate, whatever the backlog. A claim that is `busy` is sent again only after its answer.
Three still add work under overload, though a bounded amount: a job whose claim takes 0.25 s is keyed again, a piece is lent again after 2 s, and a server reads a log itself when its home is silent for 5 s.

## Measurements

`python -m benchmarks.service table ROW --set evaluations=70000 seconds=9 linger=36 processes=20` on 32 cores, with five nodes and 125 agents. Each row ran once, old and new in turn.
The overfilled notes of the last section ended campaigns early in both, so times to finish mean nothing here.

| | Old | New |
| --- | --- | --- |
| A starved node: results a second, from 7 to 16 s | 17,900 | 19,500 |
| The same from 27 to 38 s, with mostly its own campaigns left | 2,200 to 6,000, falling to 1,100 by 50 s | 6,700 to 13,500 |
| Its acknowledgements' p99, s | 2.7 | 1.1 |
| The leader stops: a team's and a lane's longest pause, s | 1.5 and 1.6 | 1.3 and 1.8 |
| Its results a second, and cores stolen by the host | 21,500 and 0.6 | 16,500 and 4.3 |
| 30% of agents freeze: results a second | 19,100 | 17,900 |
| A team's longest pause then, s | 0.1 | 0.1 |

## The runs with faults

In the run in which 38 workers vanished, nodes n1 and n3 had 6 to 7 of their 8 cores busy before the job began, and the service accounted for under 1.7 of them.
Submissions took up to 18 s, all before the fault. So two nodes were starved already, and that run says little about vanishing workers.
In the run in which the leader lost power, some campaigns crawled at under 100 results a second while others finished, as in the traced collapse. Neither was profiled.

A vanished worker's leases lapse after 3 s, its claims after 3 to 5 s, its pieces after 2 s and its copies after 6 s.

## A starved node still set a pace

A key's lane is fixed, so no steering of tasks can spare one partition: its campaigns go at three times what it gives them. Only moving partitions and breeders would help. We did not build that.
With two of five nodes starved, the other three would have had 24 cores for work that took 29. A starved node also looks healthy once it is relieved, so a rule needs hysteresis, and we have no record of steal time by which to set it.
0.7.0 [moves them](bugs/starved-node-sets-the-pace.md).

## Wrong guesses

- The first cheap proposer varied link speeds. Campaigns then hung at 50,000 results, with old and new code, and we suspected the vanished workers' leases. It had made [more families than the notes could hold](bugs/many-families-overfill-the-notes.md).
