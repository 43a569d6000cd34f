# Held asks, batches, and 200 campaigns

## The problem

A stress test of 0.5.0, with invented evaluators on seven cores, found that agents polled:

| Agents of 8 | One campaign | Empty answers | Frames a result |
| --- | --- | --- | --- |
| 125 | 31.7 s | 86% | 0.6 |
| 500 | 33.2 s | 96% | 1.4 |
| 2,000 | 1,050 a second | 99% | 11 |

And with 200 campaigns on overloaded nodes, 109 and 122 saved nothing in a minute, and no status said why.

## Holding an ask

We had [once turned this down](worker-protocol.md#when-tasks-are-scarce), thinking that an ask held by one campaign would keep a worker from the others.
It does so only if the worker counts on the answer. Only the last option here was built.

| Option | Verdict |
| --- | --- |
| The breeder pushes tasks unasked | It cannot know a machine's shares between teams. |
| Hold silently, and let the agent guess from the delay | Each campaign that runs dry idles the machine for that delay. |
| Hold for ever, and withdraw when busy | A lost answer is never repaired, and a silent machine swallows tasks again and again. |
| **Say once that the ask is held. Renew it each second, and forget it after 1.5 s.** | No work waits for a timer. An idle agent still sends one unanswered message a second to each campaign. |

The asks are in the breeder's state machine, since some tasks may go only to certain workers. In virtual time, with 125 agents of four evaluators in a
campaign's second and third second, when it allows few tasks in flight (an earlier form of `benchmarks.dispatch frames`):

| | Polling | Held |
| --- | --- | --- |
| One campaign: results a second | 224 | 538 |
| Frames a result, both ways | 11.1 | 5.4 |
| Empty answers | 91% | 2% |
| Ten campaigns: busy | 97% | 100% |
| Empty answers | 34% | 26% |

The empty answers that are left each say that a campaign has just run dry.

## Frames

Holding asks does nothing for a busy agent, whose frames are claims and results. On 32 real cores, frames to agents even rose from 0.66 a result to 1.0,
probably because scarce tasks were at first dealt eight at a time. `python -m benchmarks.dispatch frames` has ten campaigns of 20 ms screens. Each row adds to the last.

| Change | Frames a result | Wirings built twice |
| --- | --- | --- |
| Results wait up to four exchanges for a frame (from 1.95 to 1.52 by itself, on an earlier mix of tasks) | 1.34 | 12% |
| Ask for, and begin, four exchanges' worth at once | 1.06 | 5% |
| Claims wait for the rest of their batch | 0.72 | **19%** |
| **One batch is keyed while the last is scored**, and a score waits 0.5 s for the evaluator that has its wiring | 0.54 | 4% |
| Keys before scores, spread evenly over the evaluators (`experiments/keys_first`) | 0.49 | 4% |

We expected the second row alone to give 0.45. But a batch's keys end over two or three exchanges, and each exchange had claims for three partitions.
The third row starved evaluators of their own wirings, so they built their neighbours' again. We saw that only because we had begun to count it.
The last row was too small a gain for its state.

The cost is that a busy agent holds about two and a half times as many tasks, and a result is saved up to 0.1 s later. A campaign that is short of tasks
gets no batches and no waiting. A batch of one task for eight evaluators gained nothing and spoiled short-term shares (1.12 of a share, where a test
allows 1.1), so a batch is a whole number for each evaluator.

A front of rivals is up to 70 kB, and went down the pipe with each step, as did the campaign. Each now goes once to each evaluator. We have no figure
for that by itself.

## 200 campaigns

The suspects were ties in the agents' ranking, and the rule that passed over a slow breeder. Neither was the cause: with both gone, 129 campaigns still saved nothing.
A profile showed the *agents* spending 90% of their time in choosing the next job. For each job they weighed each campaign against every task in the pool, and their
event loops stood still for seconds. They now make one pass. Single runs of `benchmarks.service table many_campaigns`, with three nodes and 12 agents of 84 on four cores:

| | Saved a second | A team's longest pause | Campaigns that saved in 30 s | Agent, µs a result |
| --- | --- | --- | --- | --- |
| Held asks | 246 | 12.9 s | 71 | 3,431 |
| And one pass | 873 | 4.1 s | 167 | 744 |

## On 32 real cores

`python -m benchmarks.service table`, with `ba70c592` and `82e382e1` in turn, three times. The second also has other changes to the store and the search.
The first two rows ran side by side, on 7 and 25 cores, and agents share those cores with the nodes.

| | Polling | Held |
| --- | --- | --- |
| `many_campaigns`: of 200, those that saved in 30 s | 59, 68, 60 | 192, 189, 199 |
| A team's longest pause, s | 4.2, 2.7, 1.4 | 1.8, 1.2, 1.0 |
| Saved a second | 1,031, 1,347, 2,005 | 1,633, 2,264, 2,525 |
| The slowest 1% of acknowledgements, s | 2.9, 3.8, 3.3 | **7.6, 6.4, 7.7** |
| `many_agents`: empty answers | 99% | 0% |
| Frames to agents, a result | 4.9, 4.2, 4.4 | 2.9, 2.2, 2.1 |
| Saved a second | 1,925, 2,336, 2,171 | **1,246, 1,793, 2,022** |
| `ten`: frames to agents, a result | 0.66, 0.64, 0.65 | 0.70 |
| Saved a second | 13,009, 16,937, 17,301 | **13,410, 14,176, 15,294** |
| A team's longest pause, s | 0.1 to 0.2 | **0.5 to 0.6** |

So the last two got slower. Both are short of tasks throughout, and so get no batches. The search had become dearer, at 515 to 565 µs a result against 312 to 398.
From the pauses we also guessed at a convoy of our own, since one step served every held ask before any answer left.
A step now deals 192 tasks, 32 at a time, and the next follows at once. That guess is not confirmed. With one campaign and 50 agents on four cores, in turn,
the commit before saved 4,630, 4,758 and 4,611 a second, and this change 4,270, 4,397 and 5,066. Neither paused for over 0.1 s. It was not timed by itself on 32 cores.

## Leaving

A worker that is told to stop saves its finished scores, releases its claims, and sends `leave` to each server. A report for each lease would have
missed the tasks that were on their way to it.
