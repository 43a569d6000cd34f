# A worker's time outside tasks, and a re-check's critical path

In [the whole job on 320 cores](whole-job-with-bounds.md), 28 of 314 busy cores were agents and evaluators outside any counted task, heavy campaigns took 12 and 23 s after their last screen, and evaluators reached 970 MB.

*Idle machine* below is old and new in turn, three times each, on 32 idle cores. Other figures are single runs on three cores of a busy machine.

## 1. Outside tasks

Sampling one agent with three evaluators and the ten campaigns gave these shares of the evaluators' time.

| Where | Share | What was done |
| --- | --- | --- |
| The agent: 0.4 to 0.5 ms for each answer, with a flat profile | 5% | It rests, below |
| Writing an answer. Most of this is the agent taking the core as it wakes. | 4% | The same |
| Collecting garbage and trimming the heap after each 60 MB of growth | 1.7%, and 1% in page faults afterwards | Only above 400 MB |
| Reading a job | 1% | Counted |
| Reading the process's size, with a new `psutil.Process` each time | 0.5% | One is kept |

An evaluator's time between steps now counts for its next step. The status then has 99% of the evaluators' time. It still lacks the agent's, and that of work which is cancelled or whose lease has lapsed.
A long score counts only when it ends, so a timeline shows too few busy cores while paused scores pile up.

**Resting.** The agent woke for every answer, with cold caches, and went through its queues twice. Evaluators now get 35 ms of steps in place of 12, and the agent blocks for a moment when most have three in hand.
With `benchmarks.agent --screen-ms 10` and eight sleeping evaluators:

| | The agent's cores | Evaluators busy |
| --- | --- | --- |
| Before | 0.37 | 95.4% |
| Longer queues alone | 0.40 | 95.3% |
| Rests of 4 ms | 0.24 | 94.9% |
| Rests of 8 ms | 0.22 | 93.3% |
| The same with twice the tasks in the pool | 0.20 | 93.6% |
| The same, but only with four steps in hand | 0.27 | 95.3% |

We took 5 ms. On the idle machine `benchmarks.pool` on eight cores, which has the pool but not the rest of the agent, gave these for a task of about 9.4 ms. The changes were not timed apart there.

| | Before | After |
| --- | --- | --- |
| The pool, ms | 0.27-0.30 | 0.11-0.17 |
| Evaluators in the kernel, ms | 0.20-0.22 | 0.06-0.09 |
| Elapsed, over evaluators' time in user mode | 1.053-1.058 | 1.023-1.026 |
| Counted, of the elapsed time | 92% | 98% |
| Elapsed, ms | 10.03, 9.88, 9.87 | 9.68, 9.20, 11.66 |
| An evaluator's peak, MB | 354-368 | 394 |

Everything was slower in the last run, its start too, so we trust the ratio more than the elapsed time.

**What did not pay.** Two or three processes took turns on one core, over the same 2,400 proposals of teams 01 to 08.

| Idea | Processor time |
| --- | --- |
| 150 tasks of a campaign in a row, in place of one | -1.5%, of which a third is less trimming. We had expected far more from the caches. |
| Scoring each wiring at once, in place of after three more keys | +0.8%, which is noise |
| Huge pages for the heap | +1.3%, though page faults fell from 44,000 to 1,600 |
| The same for Python's own objects | -0.2% |
| glibc keeps what is freed (kept) | -2% |

So keeping an evaluator with few campaigns could save only their set-up: 1.6 s for the ten in each process. It was not built. An agent takes one campaign's tasks in batches that fill its pool, so whole
machines would have to be given to a few teams, and shares would have to be kept across the cluster in place of on each machine. With three teams each that would save about 1.1 s of the job on 1,000 cores.

## 2. The critical path

| Fault | Change |
| --- | --- |
| Runs that were counted as short shared a piece | A round has at least 16 pieces, if it has so many parts |
| The longest runs, which are scattered, could start last | They start first |
| **The holder repeated any piece that took over 2 s and twice its count,** and could not go on when the first outcome came. That was every long run of a heavy fine score. | Overdue now goes by the longest piece that has ended |
| A score of under a second was never divided, and one of two seconds seldom | From 0.3 s, while cores are idle and no screen waits. Dividing always would cost a process for each paused score. |
| One run takes up to 7 s | Its batches are routed and hashed in four threads, while no screen waits. Pieces on other machines would have to send back 80 MB. |
| A breeder gave an idle worker as many re-checks as it had cores. That machine then did the longest run of each, with no core for threads. | A wave is dealt over all idle workers. This was found by reading, and is not timed. |
| A process that had not met the campaign paid the screen's set-up for a piece of a re-check: 0.1 to 0.4 s | A piece does not check routes again. This came after the table below, where it nearly doubles the core-seconds. |

We fitted a run's time to its GPUs, messages, links and ports. The best fit was still up to ten times too low, on wirings whose time goes to pacing or to servers of 64 GPUs. So nothing now depends much on the guess, and the counted work in results is unchanged.

| `benchmarks.pieces` on the idle machine, s | Cores | Before | After |
| --- | --- | --- | --- |
| Fine, team 03 | 8 | 0.8 | 0.5-0.6 |
| Fine, team 04 | 8 | 1.8-1.9 | 0.8-0.9 |
| Fine, team 09 | 8 | 3.9-4.1 | 2.4-2.7 |
| Fine, team 10 | 8 | 2.7-3.0 | 1.8-1.9 |
| Fine, team 10's slowest of twelve | 8 | 9.0-9.4 | 5.2-6.0 |
| Final, team 01 | 32 | 1.2-1.3 | 1.2-1.3 |
| Final, team 09 | 32 | 6.0-7.0 | 5.9-6.1 |
| Final, team 10 | 32 | 3.9-4.1 | 3.2-3.3 |

Every score kept its bits. That benchmark has no clock, so it does not show the repeated pieces. **The heavy teams still miss** 1 s for a piece and 3 s for a final score. Team 09's longest run spends 2.8 s pacing
128 transfers and 1.1 s replaying them, and both are serial event loops.

Three kernels were tuned too. Calling the choice of GPUs without counting references halved its samples on team 04, where it was two fifths of a slow fine score. Remembering each leaf's key halved the
signing of server pairs on team 10, a tenth of its time. Skipping the idle resource while hashing was not timed apart.

## 3. Memory

A new evaluator has 185 MB. The ten campaigns' set-up adds 250, which stayed after they had ended. A campaign is now let go after 20 s of others' work, so the last two leave about 300 MB.

| Change | Peak of a fine score of team 09, from 330 MB |
| --- | --- |
| The busiest pools are summed row by row | 808 to 637 |
| Fixed loads are joined by slices, in place of a sort | 710 to 660, on another wiring |

**500 MB is still missed there.** Team 10's wirings are unchanged, at 540 to 940 MB: millions of blocks for an expert group of 2,048, or routes that are kept for the replay. Keeping less would mean routing twice, on the critical path.
Threads add about 30 MB.

## 4. A worker's start

| Change | Gain |
| --- | --- |
| Each module's imports are parsed once for the cache's fingerprints, and no garbage is collected while loading | 0.6 to 1 s of 4, together |
| The proof's two final scores are made in forks | About 0.6 s, with much noise |
| **Failed:** leaving the cached bitcode unparsed, which takes 0.3 s | numba learns a library's symbols from it, and calls a null pointer without them. A cure would reach too far into its internals. |

The first result came after 3.9 to 4.3 s on the busy machine, so **3 s is missed**. The agent's own imports take 0.55 s before its template starts, and the first task 0.3 s.

The proof had grown to 1.3 s, while a machine that needed 3 s for it after a crash counted as unfit. That limit is now 8 s.
