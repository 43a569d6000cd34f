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

## 9. A goal of 60 s, missed

The goal became 60 s, teams 09 and 10 became far heavier, and the model, both engines and the service were rebuilt. The figures from before
are in [figures-of-0.3.0.md](figures-of-0.3.0.md). On ten other campaigns like the new ones, 0.3.0 had used 405,000 core-seconds and was unfinished
after 720 s. That is context only: neither the campaigns nor the wirings are the same.

There was one run, of `957e1eb`, with TLS, five nodes, 125 workers of 8 cores and the kernels compiled. That commit lacks later mends of the screen, and had a fault in
a cache key that could alter ECMP scores of wirings with mixed speeds. **We stopped it unfinished at about 190 s, with no audit.** The machines' processors were then fully used,
and no result had failed or been repeated. One sampled machine's largest process had peaked at 570 MB.

| At about 195 s | State | Screens | Re-checks | Screens, core-s | Re-checks, core-s | Dropped, core-s |
| --- | --- | --- | --- | --- | --- | --- |
| 01 dense-ethernet | Done | 100,000 | 2,229 | 4,820 | 1,622 | 734 |
| 02 llama-spray | Done | 100,000 | 907 | 3,390 | 210 | 521 |
| 03 moe-infiniband | Done | 100,000 | 1,999 | 4,859 | 1,850 | 2,542 |
| 04 big-domains | Running | 70,214 | 48 | 27,253 | 66 | 3,451 |
| 05 tenants | Done | 100,000 | 1,505 | 6,146 | 1,208 | 775 |
| 06 always-on | Running | 100,000 | 3,599 | 9,342 | 4,071 | 996 |
| 07 forwarding | Done | 100,000 | 583 | 3,852 | 76 | 869 |
| 08 capped | Done | 100,000 | 1,558 | 10,380 | 1,486 | 3,475 |
| 09 everything-on-offer | Running | 91,241 | 635 | 17,038 | 3,167 | 2,997 |
| 10 small-switches | Running | 22,779 | 95 | 24,364 | 1,169 | 7,360 |
| All | | 884,234 | 13,158 | 111,444 | 14,925 | 23,720 |

We had expected the nodes to be the next limit. They were not: screens and dropped proposals alone had taken 135 s of all 1,000 cores.
Short searches had misled us. Over their first 2,500 results, teams 01, 04 and 08 cost 16, 62 and 35 ms a result, and here 56, 437 and 139.
Not all of that is later wirings. Teams 02 and 07 cost 39 and 47 ms here, but 26 and 21 ms in whole searches of `ffa2a88` on machines that were half idle. We did not
separate the mends from the load.

## 10. One campaign, and a comparison that timed out

We ran `2b2725a` and `ffa2a88` alternately, three times each, on 32 idle cores: the frozen proposals of the ten teams, and then 5,000 evaluations of
`examples/16k.yaml`. The new commit took 80 to 86 s for both. **All three runs of the old one passed our limit of 170 s, and their output was lost.** They had used
only 1,200 to 1,400 core-seconds, so few cores were at work, but we do not know on what. No ratio follows from that.

A second comparison, with `708e9d6`, had only the frozen proposals, and stopped each run at 32 s. Four of the old commit's five processes for team 09 were then unfinished
every time, so that team probably held up the first. On the other nine the screen was [2.3 to 4.2 times as fast](figures-of-0.4.0.md#the-evaluator), and a team's runs differed by up to a quarter.
That is the same model on the same wirings, with no re-checks. It mixes faster work with dropping more as `beaten` (195 of 3,200, against 48), except on team 10, whose counts are equal.
On a busy machine, one run of teams 01 to 06 with `ffa2a88` gained only 2.9, 2.1, 3.5, 1.8, 2.3 and 2.0 times. The old commit's campaign was never timed.

The new commit's campaign took 67 to 73 s and about 2,000 core-seconds, which is what `e04a415` took under the cheaper model of 0.3.0. A screen fell from 64 to 39 ms, and a re-check from 3.3 to 1.4 s,
on other wirings. But there were 1,150 re-checks where there had been 430, and they are 78% of the time. So at this budget the [waves](recheck-waves.md) re-check more, not fewer.
Since re-checks set the time, `make demo` could go from 1,700 evaluations to 5,000 on 32 cores. Its budget on two cores stays at 200, since we did not time it.

## What is next

- The screen on late wirings, above all those of teams 04, 09 and 10.
- A finished and audited run of the present commit.
- Record each task's peak memory, to find the wirings that pass 500 MB.

## 0.4.0 on 1,000 cores, before its second round of speed work

`whole_job --cores 1000` submits `benchmarks/teams/` as ten teams, with 100,000 evaluations each. It was run once, with TLS, five nodes and
125 workers of 8 cores each, and the kernels compiled. **That run was stopped unfinished at about 190 s, and no front was audited.**
No result had failed or been repeated. Its commit, `957e1eb`, lacks later mends of the screen, and had a fault in a cache key that could alter ECMP scores of
wirings with mixed speeds.

| Team | Done at, s (target 60) | Screens | Each with dropped proposals, ms | Re-checks | Their core-s |
| --- | --- | --- | --- | --- | --- |
| 01 dense-ethernet | **107-122** | 100,000 | 56 | 2,229 | 1,622 |
| 02 llama-spray | **61-76** | 100,000 | 39 | 907 | 210 |
| 03 moe-infiniband | **121-136** | 100,000 | 74 | 1,999 | 1,850 |
| 04 big-domains | **Unfinished** | 70,214 | 437 | 48 | 66 |
| 05 tenants | **106-121** | 100,000 | 69 | 1,505 | 1,208 |
| 06 always-on | **Unfinished** | 100,000 | 103 | 3,599 | 4,071 |
| 07 forwarding | **61-76** | 100,000 | 47 | 583 | 76 |
| 08 capped | **137-152** | 100,000 | 139 | 1,558 | 1,486 |
| 09 everything-on-offer | **Unfinished** | 91,241 | 220 | 635 | 3,167 |
| 10 small-switches | **Unfinished** | 22,779 | 1,393 | 95 | 1,169 |

Progress was printed each 15 s, and the counts were read at about 195 s. The job had used 150,000 core-seconds by then, where the goal allows 60,000:
74% in saved screens, 16% in dropped proposals and 10% in re-checks. So the limit is the screen's cost on late wirings, and not the service.
On the one machine that was sampled, the largest process had peaked at **570 MB** (target 500).

Teams 02 and 07 alone, on 256 cores and five nodes, were done in 38 and 25 s, with exact audits (`ffa2a88`, one run, beside 400 reads a second).
They took 2,806 and 2,110 core-seconds, with 929 and 539 re-checks, and evaluators were 50% busy.

## 0.4.0 on 320 cores

We expected over 100,000 core-seconds, so 1,000 cores would only have shown the same miss at a higher price. `docs/performance.md` has the run. Against the one above:

- An ordinary screen fell from 39-139 ms to 20-48, and team 04's from 437 to 97. The kernels, the bounds and the breeder all changed, and so did the machines, so no one change can claim that.
- Re-checks of the seven ordinary campaigns but team 04 fell from 12,380 to 5,678. That is fewer re-checks, and not speed.
- Team 10 alone took as much as the other nine, and was not done.

**Team 10 is not a runaway that could be clipped.** We first took it for one: the rate fell from 700 screens a second to 50 on the same cores, and the breeder now favours recent finds.
But 79% of its last 3,000 results were one kind of wiring, with four ports of 200G, three tiers and 3,700 switches, at 1.02 times the fastest step. That kind already held 265 of the front's 846 members
near the fastest. A charge for dear parents would have saved the time by leaving a family untuned where people buy. So we left the breeder alone. Those wirings are what the screen must get quicker at:

    python -m benchmarks.late_screens benchmarks/teams/10-small-switches.yaml --sample three-tiers

One valid wiring of that campaign was saved as `failed`, for using up its processor time without a sign of progress.

Team 09 had 99.5% of its screens at 253 s and the last at 300 s, and once saved nothing for 23 s. So single wirings still hold a campaign. Both heavy teams needed 45 s for their first 1,000 screens.
In a short run on one machine, team 10 spent that phase re-checking its textbook builds, at 7 s each.
