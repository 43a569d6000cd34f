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
