# The whole job, one bottleneck at a time

Ten 16,384-GPU campaigns at once (`python -m benchmarks.whole_job`), on separate AMD EPYC virtual
machines. We wanted 1,000 cores on 125 machines. Requests for that many were refused, and the most
that we could gather was 436 cores on 73.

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

## What is next

Teams get equal shares, so the heaviest campaign finishes last, and alone. That is not one of the two
written to be heavy. It is team 04, with 64-GPU servers, whose screens take 280-300 ms and whose dropped
proposals add half as much again. It took 23% of the job's core-seconds. We have not profiled why.
