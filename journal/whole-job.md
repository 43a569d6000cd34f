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

## What is next

Re-checks are half of the job.
