# Setting a campaign up once a machine

## The problem

On 1,000 cores each evaluator meets all ten campaigns, for about a hundred wirings and a few re-checks each. So what it makes once for a campaign is paid 10,000 times.
These are processor seconds for the ten, in one process on a busy Xeon.

| What | s |
| --- | --- |
| The screen's jobs and loads (`Placed`, `Agenda`) | 1.6 to 1.8 |
| The textbook builds, to name a wiring's family | 0.2 |
| What the first screens ask of the loads: patterns by server, turns and rotations | 0.3 |
| The fine stage's plans, which also take 54 MB | 1.0 |

That is over 3,000 core-seconds of the job, and more for each process that is forked to hold a paused score. The floor is to make it once and read it: about 180 MB, of which a process touches a part.

## Options

| Option | Finding |
| --- | --- |
| Make the set-up quicker | Its profile is flat: the dearest function has 3%. Not tried. |
| Keep each evaluator to a few campaigns | A machine holds about 30 tasks, in batches of one campaign, so they would spill to every evaluator. Whole machines would have to be [given to a few teams](evaluators-time.md). |
| Set up in the template, and fork again | One core would do all ten while seven waited, and each fork would lose what the kernels remember. |
| Make it on one machine, and send it | A pickle from a peer could run any code. |
| Send it through the agent | Up to 47 MB for each evaluator, through the one process that must never be late |
| Files in a temporary folder | They outlast a killed worker. |
| **A sealed file in memory, which siblings find among each other's open files** | Chosen. It needs no message and no eviction, and goes when its last user lets the campaign go. |

Sharing alone would gain little, because a campaign's first batch reaches all evaluators at once. So a team counts as *backed up* on a machine until its new campaign's first wiring is keyed, or for 3 s, and the agent starts other teams' tasks meanwhile.
With one team the others only wait, which costs what making it would have.

## Results

| For the ten campaigns | |
| --- | --- |
| The first evaluator makes them | 3.7 s, and about 0.2 s to write them |
| Each further one finds and loads them | 0.2 s |
| So an evaluator's share, on a machine of eight | 0.7 s in place of 3.4 |
| Copies of each, under a real agent with four evaluators and ten teams | One |

The saving of about 2,700 core-seconds is this arithmetic, and was not timed apart on 1,000 cores. A lone campaign's first result comes 0.1 to 0.3 s later, as the fine stage's plans are now made before it.

In the next run on 1,000 cores, keys took about 7,900 core-seconds where they had taken 9,400, but on other hosts and with other changes. Two machines' evaluators were sampled in it.
Making set-ups had 1.5% of their samples, writing them 0.5% and loading them 1.2%.

`benchmarks.memory` gave these resident sizes, in MB. They count all that is shared: 205 of the template, and about 65 of the set-ups. An evaluator's proportional share was 190 to 250 in the first two runs.

| Run | Held between steps: median, most | The largest peak | Screens over 500 |
| --- | --- | --- | --- |
| 120 s, before the plans were shared | 442, 476 | 566 | 9 of 17,225 |
| 120 s | 524, 563 | 617 | 12,655 of 15,073 |
| 45 s, the same code | 430, 473 | 545 | 9 of 3,138 |

In the second even an idle evaluator was 90 MB larger than in the third, and shares were no larger. Its template had probably had to compile a kernel itself, which we did not confirm.

## What went wrong

The first version crashed real workers' screens, though its tests passed. One pattern had been given a *view* of another's motifs, so their addresses were pickled as plain numbers. In the tests those addresses still held the same bytes.
It showed only under a real agent at 16,384 GPUs, and could as well have given a wrong score. A struct now refuses to be pickled unless it owns all that it points to, and each evaluator then makes its own.
An address that is kept in a plain integer cannot be seen, so that is left to a [rule](../docs/kernels.md#rules).

## What is left

A further evaluator still pays about 0.2 s beyond the loading, for its catalogue's choices, its loads' orders and 15,000 page faults. Layouts, earlier phases and final scores plan their own draws in each process.
In those samples 1.1% went to giving memory back, mostly by collecting garbage. `Heap` counts shared pages as growth, and should not.
Off Linux nothing is shared.
