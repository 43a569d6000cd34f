# The whole job, with bounds and allowances

The evaluator, the search and the service were rebuilt since [the last whole job](whole-job.md). On frozen samples the ten cost 16 and 73 ms an evaluation, against a budget
of 15 and 80. But the samples cover only the first 4 to 26% of each search, and one whole search of `examples/16k.yaml` cost 29 ms.

## 1. On one machine

The ten ran for 230 s on five nodes with TLS and 28 evaluators, at low priority on a busy machine, so that they got about 8 cores. Every audit was exact. Two things were wrong:

- Eight campaigns needed over 120 s for their first 1%.
- Shares were far from equal. Teams 01 and 02 got 523 and 598 core-seconds, and the others 58 to 119.

Either could be an effect of evaluators that have a third of a core each.

## 2. The question for 320 cores

One machine cannot give ten campaigns tens of real cores each, with the nodes on cores of their own. So it cannot say **where cores wait once there are hundreds**: at a campaign's start, for
breeders and servers, or in the tail. The same run gives the time of one campaign that has 320 cores to itself, whose target is 15 s, which sets the size: 40 workers and five nodes, of 8 cores each.

There was one run, of `04bc806`, with seed 101, TLS and 100 reads a second. All ten ended and every audit was exact, which no earlier release had managed.

| Team | First 1%, s | Search ended, s | Done, s | Screens, bounds and dropped, core-s | Fine | Final |
| --- | --- | --- | --- | --- | --- | --- |
| 01 | 2.8 | 37 | 43 | 1,284 | 303 | 99 |
| 02 | 3.6 | 31 | 36 | 1,181 | 88 | 14 |
| 03 | 3.9 | 79 | **222** | 2,267 | 820 | 75 |
| 04 | 5.6 | 92 | 95 | 2,883 | 721 | 38 |
| 05 | 4.0 | 51 | 56 | 1,637 | 341 | 80 |
| 06 | 6.3 | 71 | 78 | 1,945 | 535 | 117 |
| 07 | 4.5 | 72 | 74 | 2,177 | 261 | 119 |
| 08 | 6.7 | 83 | 90 | 2,220 | 421 | 142 |
| 09 | **27** | 150 | 162 | 6,674 | **2,998** | **1,200** |
| 10 | **25** | 160 | 183 | 9,313 | **2,481** | 696 |

We had expected the evaluator to be at twice its budget. **That guess was wrong:** the job took 43,128 core-seconds of 45,000, and the workers were 98% busy until 155 s. The losses were elsewhere:

- **Tails.** Team 03 re-checked its challengers one at a time for 140 s. Teams 09 and 10 needed 12 and 23 s after their last screen.
- **The nodes.** 30 of their 40 cores were busy at 11,000 to 18,000 results a second, 20 at 2,000, and 10 with almost none. So their cost follows messages more than results.
- **Time outside tasks.** Of 314 busy cores on the workers, 275 were counted in tasks, 28 were agents and evaluators between tasks, and 11 were the kernel and the network's tunnels.
- **Memory.** Evaluators reached 970 MB late in teams 09 and 10.

`examples/16k.yaml` alone took 24.2 and 22.9 s, against 51 s for one campaign under 0.5.0. It took at most 7,600 results a second, and used under half the cores.
The unequal shares did not show here, but were a real bug in the agent.

## 3. The question for 1,000 cores

Since then results are sent and committed in bulk, challengers are re-checked together, the search chooses proposals by a surrogate, and its proposers run on the workers.
With 40 agents the nodes were three quarters busy, and their cost followed messages. So: **do five nodes keep 125 agents of 8 cores fed, and what do those wait for?** Invented evaluators on
one machine share its 32 cores with the nodes and send no packets, and a smaller cluster does not reach the rate. This is one run, with profiles of the nodes, to find what to mend before the timed ones.

That run, of `c547986` with seed 102, took **69.6 s** and 49,572 core-seconds, with exact audits. The nodes do keep up: they saved 40,800 results a second on 29 of their 40 cores, and the workers were 99% busy for most of 10 to 54 s.

| Where the time went | |
| --- | --- |
| More work | Screens rose from 27,000 core-seconds to 30,400, although each had become cheaper. A better search makes more contenders: 133,000 exact screens, for 99,000. Proposing added 2,000. |
| The start | About 3,500 idle core-seconds in the first 8 s |
| The last 0.5% of a budget | 2 to 7 s in every campaign |
| The tail of teams 09 and 10 | 12.5 s after the last screen, for a fine score and then a final one |

## 4. The timed runs

Since that run the last screens no longer queue on the agents, finals go before the slow end's re-checks, and waves are dealt over all idle workers. Replays in virtual time cannot show those gains.
The questions are the goal's own, and need its size: **does the job take 60 s with three new seeds, and 75 s with nothing lost when the leader loses power or 30% of the workers vanish?**
Three campaigns that were written after the tuning also run once with each seed, for their fronts.

The answers are no. These are all the runs, of `e27971c`, in order, on one new set of machines. Each had 100 reads a second beside it, and the faults came at 19 s.

| Seed | Fault | Slowest, s | Core-seconds | Audits | Reads' p99, s |
| --- | --- | --- | --- | --- | --- |
| 201 | | 90.7 | 57,693 | Exact | 1.2 |
| 202 | | **Three unfinished** at 130 | 60,549 | Exact | 0.8 |
| 203 | | 93.8 | 63,426 | Exact | 1.7 |
| 204 | The leader loses power | **Six unfinished** at 140 | 56,082 | Exact | Not recorded |
| 205 | 38 of 125 workers are destroyed | **One unfinished** at 150 | 60,657 | Ran out of time | 3.8 |

In both runs with faults a further client followed all ten campaigns. Every screen and fine result that it was shown, about 145,000 in each run, was in the final log in the same order, and no count fell.
It did not follow bounds, and it added load. The old leader served again about 35 s after it was started. We did not run the three held-out campaigns, which one machine can judge.

The hosts were busy: one node lost 38% of its processor time to its host. That exposed [a collapse under repeats](bugs/repeats-swamp-a-slow-partition.md), which a service must survive. Work also rose by
16 to 28% from the run of 69.6 s, with only 7% more exact screens. Slower cores are the likely reason, but code, seeds and machines all changed, and we recorded no steal time on workers.
**Our mistake was to leave faults and slow nodes out of the earlier run**, which made the goal look ten seconds away.

The fronts of seeds 201 to 203 were judged against each other and all that was known. This is each figure's worst seed, and teams 01, 06 and 09 had one that was cut short.
With a single seed nine of the ten screen fronts had seemed to meet the aims, because the reference was weaker.

| Team | Screen: matched | Near the fastest | Overpay | Fine: near the fastest | Overpay |
| --- | --- | --- | --- | --- | --- |
| 01 | 100.0% | 100.0% | 0.8% | 100.0% | 0.6% |
| 02 | 100.0% | 100.0% | 0.3% | 100.0% | 0.3% |
| 03 | 92.8% | 82.7% | 21.9% | 84.8% | 23.6% |
| 04 | 100.0% | 100.0% | 0.0% | 100.0% | 0.2% |
| 05 | 99.9% | 100.0% | 0.0% | 100.0% | 0.7% |
| 06 | 98.4% | 99.3% | 2.5% | 96.2% | 9.7% |
| 07 | 99.7% | 100.0% | 0.9% | 95.6% | 2.6% |
| 08 | 99.5% | 100.0% | 0.0% | 100.0% | 0.8% |
| 09 | 97.5% | 98.9% | 1.4% | 96.6% | 1.9% |
| 10 | 92.9% | 86.6% | Unbounded | 87.1% | Unbounded |

## 5. With flow control

Workers now repeat nothing that a server has yet to read, [agents weigh offers cheaply](offers-times-jobs.md), and no proposer is placed on a worker that has vanished. On 32 cores a starved node no longer collapses.
But those runs had invented evaluators, and no real run on one machine showed the agents' cost. The collapse needed 125 real agents at 30,000 results a second.
So: **do all five runs now finish, with nothing lost, and in what time?** The release must state these times, and they are defined at 1,000 cores. We expect them to miss 60 s, since the work and the tail are as they were.
This time every machine records its steal time, and the time of a fixed loop.

All five finished, and every audit was exact. These are all the runs, of `00a95d0`, in order, on one new set of machines. Reads ran for the first 90 s of each, and the faults came at about 19 s.
We made one node the leader before the fourth run, so that its loss of power could be planned.

| Seed | Fault | Slowest, s | Core-seconds | Of them: screens and bounds | Fine | Final | Reads' p99, s | Agents' cores, at most |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 301 | | 79.7 | 61,129 | 35,222 | 14,963 | 3,885 | 0.58 | 40 |
| 302 | | 83.0 | 63,659 | 37,618 | 14,801 | 3,970 | 0.79 | 44 |
| 303 | | 94.6 | 70,522 | 41,453 | 16,695 | 4,262 | 0.74 | 45 |
| 304 | The leader loses power | 102.5 | 72,734 | 42,946 | 17,071 | 4,186 | The reader gave no figures before its deadline | 51 |
| 305 | 38 of 125 workers are destroyed | 95.4 | 59,189 | 34,480 | 14,135 | 3,658 | 0.59 | Not recorded |

A further client followed both runs with faults. The 151,000 and 146,000 screens and fine results that it was shown were all in the final logs, in order, and no count fell. It did not follow bounds.

- **The collapse is gone,** although hosts again took up to 35% of a node. No result was repeated, except after the workers vanished.
- **Agents take half the cores** that they took in section 4. Flow control and the cheaper offers came together, so their parts are unknown.
- **The work rose,** from 57,700 to 63,400 core-seconds. Re-checks went from about 8,900 to 10,200 to 11,200, which we put down to [weighing overpay](weighing-overpay.md). That is about 3 s of the job, paid for better fine fronts.
- **Work is now the limit, more than waiting.** Three quarters of all core time was counted in tasks. Even with no idle core, 61,000 core-seconds cannot take 60 s.
- Steal on the workers was only 2 to 4%, and the fixed loop's time varied by 7%. So they do not explain why the work differs by 23% between runs. Seeds may, and so may shared caches, which that loop does not feel: the run with the fewest workers did the least.

The fronts of seeds 301 to 303 were judged as before, and 35 of 60 met the aims. This is each figure's worst seed. The held-out campaigns were not run.

| Team | Screen: matched | Near the fastest | Overpay | Fine: near the fastest | Overpay |
| --- | --- | --- | --- | --- | --- |
| 01 | 99.9% | 100.0% | 0.1% | 99.8% | 1.1% |
| 02 | 99.6% | 98.6% | 1.7% | 98.1% | 1.7% |
| 03 | 86.1% | 82.1% | 15.8% | 81.1% | 24.1% |
| 04 | 100.0% | 100.0% | 0.0% | 100.0% | 0.2% |
| 05 | 99.9% | 100.0% | 0.0% | 100.0% | 0.4% |
| 06 | 98.3% | 98.9% | 2.4% | 97.6% | 3.1% |
| 07 | 99.3% | 98.9% | 1.8% | 94.4% | 3.6% |
| 08 | 99.5% | 100.0% | 0.0% | 100.0% | 0.8% |
| 09 | 98.2% | 100.0% | 0.9% | 99.4% | 1.2% |
| 10 | 91.4% | 87.7% | 8.1% | 91.0% | Unbounded |

## What is next

1. Exact screens are 145,000, twice the budget's, and teams 09 and 10 take half of all work.
2. Re-checks and finals take 19,000 core-seconds, against 9,000. The kernel's share doubles during their waves, to over 100 cores.
3. Team 09 ends 12 to 24 s after its last screen. [Two patches](the-chain-after-the-last-screen.md) shorten that in replays or should, and neither is finished.
4. Move partitions off a starved node.
