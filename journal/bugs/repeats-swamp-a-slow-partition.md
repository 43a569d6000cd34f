# Workers' repeats swamp a partition that has fallen behind

Kind: hang. Status: fixed.

In one of three runs of the whole job on 1,000 cores (`e27971c9`, seed 202), six campaigns slowed to a crawl while most workers idled. Three were cancelled after 130 s. No fault was injected, and every audit was exact.

Both runs with faults on the same machines crawled too, with `repeated` results and idle workers. Starved nodes are the likely cause of those too: see [flow control](../flow-control.md#the-runs-with-faults).

## Evidence

- The six are exactly those with a lane on partition 8 or 9. Of the last 40 screens on each one's front, 37 to 40 were saved there, where a third is usual. Only they have `repeated` results.
- Both partitions were on node n3. About four of its eight cores counted as busy in none of the service's processes, even between runs. `/proc/stat` later showed that its host had stolen 38% of its processor time, 16% of n1's, and 2 to 8% of the others'.
- Its busiest process rose from 0.6 to 0.9 of a core while the job fell from 30,000 results a second to 300, and stayed there for 35 s after the cancellations. After the other runs it fell to 0.3. It was not profiled.

## Cause

A worker repeats every unanswered claim and submission each second, although the first is still queued on the same connection. The server's turnstile stops reading, but that does not slow the worker, whose
send buffer has no limit. A campaign may have 20,000 screens in flight, and they gather at its slowest partition. Once more wait than the server reads in a second, its queue grows without bound, and nearly all of it is repeats.
Renewals wait in that queue too, which would explain the lapsed claims that `repeated` counts.

`tests/service/core/test_slow_partition.py` reproduces this with a real worker and a model of a partition that reads 80 of its messages a second. In results a second, after a minute:

| Tasks in flight | 40 | 70 | 100 | 160 | 480 |
| --- | --- | --- | --- | --- | --- |
| Repeat each second | 40.0 | 39.9 | 3.3 | 2.1 | 0.0 |
| Wait longer the more are unanswered | 40.0 | 39.9 | 26.7 | 26.7 | 25.1 |

## Cure

In the second row a repeat waits one second for each overdue message to that server, divided by the worker's evaluators, and at most 15 s. The simulation's tests pass with that, which is `experiments/backoff/backoff.patch`.
It is not in the release: if a new owner drops a burst of messages at a takeover under load, they would wait up to 15 s where they now wait one. Neither the fault tests nor many machines have run it.

The fix is [flow control](../flow-control.md): nothing is repeated before the server has read it, a server answers what it drops, and unanswered claims are bounded.

Tests: `tests/service/core/test_slow_partition.py` and `tests/service/core/test_overload.py`.

## Wrong guesses

- Copies of proposers that were rebuilt again and again. Proposing took the same time in all three runs.
- A new breeder that never divides. Only one of the six was taken over, from n3, and it finished.

## What else had grown

| | `c547986e` | Seed 201 | Seed 203 |
| --- | --- | --- | --- |
| The job, s | 69.6 | 90.7 | 93.8 |
| Screens and bounds, core-seconds | 30,400 | 35,600 | 40,400 |
| Full screens | 132,800 | 143,700 | 142,100 |
| Re-checks, core-seconds | 10,100 | 12,100 | 12,500 |
| Re-checks | 8,500 | 8,800 | 9,000 |
| Proposing, core-seconds | 2,000 | 3,200 | 3,100 |
| Unsaved work, core-seconds | 3,700 | 3,400 | 3,700 |
| Agents' cores in the busiest sample | 33 | 87 | 69 |

The seeds and machines differed as well as the code, and the earlier processors were not recorded, so their parts are unknown. In both later runs nine tenths of the cores idled for the last 13 to 15 s.
