# The whole job, one bottleneck at a time

Ten 16,384-GPU campaigns at once (`python -m benchmarks.whole_job`), on separate AMD EPYC virtual
machines. We wanted 1,000 cores on 125 machines. At first we could gather only 436 cores on 73.

## The budget on paper

0.25 core-seconds a candidate is 250,000 for the job. We planned 100,000 for screens, at 100 ms, and
100,000 for about 2,000 re-checks a campaign, at 5 s. We expected the service or the breeders to be the
first limit. Neither was: evaluators were 79-94% busy over whole runs, and the loss was in the tails.

## 1. The screen, on real candidates

The first demo screened 3,723 wirings in 13 minutes, on a shared machine, about 2 core-seconds each,
though the textbook designs took 30-400 ms. [screen-speed.md](screen-speed.md) has that story.

## 2. One hung screen

| 36 cores, 1,500 evaluations each | |
| --- | --- |
| Nine campaigns | 101-331 s |
| The tenth | 373 s, waiting on one textbook ZCube that hung three times |
| Core-seconds | 11,390, of which 80% were re-checks |

The estimate of a screen's work had been extrapolated from four cheap failures. It is now counted as
the work is done.

## 3. Re-checks: their number, not their cost

| 152 cores, 100,000 evaluations each | Screens | Dropped | Re-checks | Number | Done at |
| --- | --- | --- | --- | --- | --- |
| `examples/16k.yaml` | 10,017 core-s | 2,914 | 8,969 | 4,615 | 290 s |
| Team 01 | 4,808 | 282 | 13,606 | 8,313 | 277 s |

A re-check took 1.6-1.9 s, a third of the plan, but fronts have 1,500-2,000 members rather than the 300
that we had pictured, and one unseeded run of `16k.yaml` re-checked over 19,000 wirings. Starting later
and with a narrower band ([recheck-policy.md](recheck-policy.md)) took team 01 to 3,013 re-checks and
4,221 core-seconds. **Most of that gain is fewer re-checks**, so it is no speed-up of the evaluator.
Replayed on these two runs, it misses 1 of their 3,452 front members.

## 4. One hung key

On 408 cores nine campaigns were done by 529 s, and the job had used 201,000 core-seconds. The tenth sat
at 99,999 of 100,000 with one core busy. A stack dump showed BLISS, ranking the switches of one genome.
No other of that job's million genomes failed. With a limit of 180 s and three tries it would have held the
campaign until about 1,000 s, and we cancelled it at 624 s.

| Option | Verdict |
| --- | --- |
| Another splitting heuristic in BLISS | Changes keys, and only moves the worst case. Not tried. |
| Finish the budget with another genome, and leave the slow one | The budget would no longer be exact, and a hang would go unreported. |
| A limit of 10 s on a genome's key | Chosen. That is 1,000 times the mean and ten times the worst that we had seen. The genome is saved as `failed`, with the reason. |

The wrong guess was that generous limits cost nothing because hangs are rare. With a million
candidates a rare event happens in most jobs, and the job ends with its slowest campaign. A screen's
limit is still 120 s, behind the count of its work.

The next run took 513 s, at 94% busy. It met no such genome, so it does not show the new limit at work.
The cancelled genome was never saved, so we have no test case for BLISS.

## 5. Team 04, and then the re-checks again

Teams get equal shares, so the heaviest campaign finishes last, and alone. That was not one of the two
written to be heavy, but team 04, with 64-GPU servers: 23% of the job.
[screen-on-ten-teams.md](screen-on-ten-teams.md) took it from 434 to 102 ms a result. Meanwhile the fine
stage gained a flow-by-flow replay, for accuracy, and its share of the job rose from 23% to 48%.

| Million-candidate job | Screens | Dropped | Re-checks | Their number | In all |
| --- | --- | --- | --- | --- | --- |
| Before | 116,768 core-s | 35,252 | 44,463 | 50,046 | 196,500 |
| After | 84,616 | 12,175 | 88,682 | 32,948 | 185,471 |

So the total hardly moved: we spent the screen's gain on the fine stage's accuracy.

## 6. At 1,000 cores, a third of the evaluators waited for tasks

64 and 256 cores were 92% and 90% busy, and a synthetic load of 1,000 workers on one machine 96%. On
125 real machines the job took 255 s at 73%, and only 63% while it was screening.

The first guess was the network. A connection took 2-3 ms to open, so it was not. The three nodes had
load averages of 14-18 on 8 cores, so an answer from a breeder, which crosses two of their processes, had
to be slow. We did not time it. An agent kept 50 ms of work waiting, so any longer answer left it idle.

| Busy, in a model of one agent, when a breeder answers in | 5 ms | 50 ms | 80 ms | 150 ms |
| --- | --- | --- | --- | --- |
| A fixed 50 ms of backlog | 100% | 90% | 62% | 33% |
| That, plus three times the measured wait (chosen) | 100% | 100% | 100% | 99% |

A larger fixed backlog would do as well here, but it hoards a small campaign's few tasks and ages every
proposal, also when the servers are quick. Five nodes would have eased the load without removing the
dependence on it. Neither was run. With the change, on the same machines, screening ran at 85%, and nine
campaigns were done by 203 s.

## 7. One hung screen, again

The tenth campaign of that run sat at 99,999. A debugger found one evaluator in `_detours`, and its
genome in that process's memory: two rings of 683 leaves, joined only by forwarding GPUs. A leaf's failure
sends traffic the other way round, over hundreds of links. The new distances came from sweeps over all
stranded nodes until none shortened, which is two sweeps in a Clos and hundreds here, for each of 1,366
leaves. The count of work that gives slow wirings up is looked at only between batches, so it never got
its turn. A queue of the nodes that have just gained replaced the sweeps, with the same distances. The
wiring is now put off after 8 s.

This is the third time that one candidate has held a job open, each time for another reason.
A hang then cost three tries of 120 s or more, and so the goal. [stuck-wirings.md](stuck-wirings.md) has
what was done about that. The job was not run again.

`python -m benchmarks.slow_screens TEAM --seconds 330` then bred genomes for a slow screen, in ten hunts on
seven teams. Of 4,264 the slowest took 42 s, on a busy machine, and none hung. A hunt of that size would
probably not have found the rings either.

## 8. Half the cost, with the same bits

The first 1,000-core run missed the evaluator's targets on eight teams:

| Team | Done at, s | Screen with dropped proposals, ms | Re-checks | Each, s | Their core-s | Fine front |
| --- | --- | --- | --- | --- | --- | --- |
| Target | 300 | 100 | | 5 | 10,000 | |
| 01 dense-ethernet | 181 | 53 | 4,023 | 1.9 | 7,839 | 1,482 |
| 02 llama-spray | 149 | 80 | 2,214 | 0.9 | 2,009 | 1,420 |
| 03 moe-infiniband | 224 | 73 | 5,900 | 1.8 | **10,468** | 1,622 |
| 04 big-domains | 167 | **102** | 1,613 | 0.9 | 1,465 | 1,190 |
| 05 tenants | 236 | 81 | 3,980 | 3.6 | **14,355** | 1,845 |
| 06 always-on | 231 | **110** | 4,019 | 1.9 | 7,681 | 1,716 |
| 07 forwarding | 186 | **125** | 1,318 | 0.5 | 643 | 483 |
| 08 capped | 255 | 91 | 4,377 | 3.9 | **17,170** | 1,213 |
| 09 heavy-ecmp | 252 | **133** | 3,197 | **6.1** | **19,518** | 1,419 |
| 10 heavy-spray | 223 | **121** | 2,307 | 3.3 | 7,534 | 1,627 |

Against the baseline, a re-check was then 2.3 times slower (6.4 s against 2.8), and a screen 1.5 times faster.
Re-checking fewer wirings or failures would not count, so we made the same arithmetic cheaper:
[routing-flows.md](routing-flows.md), [event-loops.md](event-loops.md) and [screen-overheads.md](screen-overheads.md).

| Million-candidate job | Screens | Dropped | Re-checks | Their number | Members of the fronts | In all |
| --- | --- | --- | --- | --- | --- | --- |
| On 125 machines, before | 84,616 core-s | 12,175 | 88,682 | 32,948 | 14,017 | 185,471 |
| On one machine, after | 46,196 | 7,660 | 30,550 | 31,850 | 14,255 | 84,406 |

Every team now meets the means, with about as many re-checks. **Not all of the factor of 2.2 is ours**: the
machines differ, and on frozen wirings the screen gained 1.3 times and the re-check about 2. Those would give
about 119,000 core-seconds on the earlier machines.

We had no more time on separate machines, so this run says nothing of efficiency at 1,000 cores. It does show a
million candidates without a hang. It also showed what the short memory benchmarks miss. They found at most 509 MB, but
over the whole job the 20 evaluators peaked at 436 to 748 MB. We did not catch the wirings that did it.

## What is next

- The nodes. At 54 ms a screen, 1,000 cores would ask for 18,000 a second, nearly twice the demand that left three
  nodes of 8 cores overloaded. We expect them to be the limit, and would run five.
- A long task is divided only within one machine. A four-port ZCube takes 422 core-seconds, so one that might be on a
  front would set the job's time.
- Record each task's peak memory, to find the wirings that pass 500 MB.
