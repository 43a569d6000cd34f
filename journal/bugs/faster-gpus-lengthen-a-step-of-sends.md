# Faster GPUs make a step longer where it mostly waits for pipeline sends

Kind: wrong answer. Status: open.

Found in tests of the mended model. It is what remained of [one fault](faster-gpus-lengthen-the-step.md) and [another](sends-hold-up-all-to-alls-within-servers.md).
Of about 1,000 random jobs, three grew by over 1% in the screen, and at most by 6%. A case made for it grew by 14% on GPUs four times as fast.

Cause: only some chunks had experts. The share of a stage's time that all-to-alls fill counted the other chunks' computation, so faster GPUs raised it
towards 1. A pass with experts was then charged the sends of every pass, and grew by more than its own computation shrank.

That cause is mended: the share is that of the passes that have the collective, times their share of all passes. A pass is thus charged only its own sends.
Of 600 random jobs with small layers, at six speeds each, five grew by over 1% before, and at most by 9%. None does now.

In the screen, three still grow by 0.3 to 0.8%, and the report takes over 0.5% for a real difference.
In two that we traced, a floor hid the pass that shrank, or a shorter lead hid less of the all-reduce.
The worst is [mended](screen-charges-stages-that-do-not-send.md). Of about 430 jobs since, three grew by 0.4 to 0.6%. Comparing their tables of times at two speeds showed two more causes, which are mended:

- The computation that a collective leaves idle was worked out without the sends that lengthen it. So computation that was really hidden thinned the crowd for another collective.
- The last stage's lead added the passes of all stages but the last. It is those of all but the first, and so shrank with a pass that did not bring the first stage's start forward.

Of 500 random jobs at four speeds, two grew by over 0.5% before, and none does now. Of 500 others, two do, by 0.5 and 2.4%. The second is the expected failure of `tests/attack/test_faster_gpus.py`, and grew as much before.
Its gathers of shards fill more of its passes and so meet more sends. The fine step grows by 1.5% there too, so part of that is real.

Wrong guesses:

- No charge for sends. The law then held on 795 jobs, but on team 09's front the screen became 8 points faster, and it was too fast already.
- A charge of at most the sends' time for as many bytes as the all-to-all has. It does not bind.
- That the lead is counted twice, in the mix and after it. Dividing it between them changed next to nothing.
- That two collectives of a pass each count all its quiet time. With the other's sends counted as busy, the worst case still grew by 0.52%, and six of 240 other jobs that were too slow became slower.

In the fine stage it is no error. Nine of the 600 grew by over 1%. One took 35.9 ms at 1,000 TFLOP/s and 40.5 ms at 4,000, which is 13% more. A replay of every flow with no short cut gave the same
times for the six worst, so the step's graph really takes longer there. The twin, which has its own event loop, agrees on that case to 13 digits.
With the fabric to itself for each transfer, its step falls at every speed, from 29.5 to 29.4 ms. So all of the growth comes from sharing.

Fair sharing does this by itself. Let two transfers each need a link for 1 s. The first starts at once, and a long task waits for it. The second starts after 1 s of computation.
On GPUs four times as fast it starts at 0.25 s, and the first ends at 1.75 s in place of 1 s. So no faithful model of fair sharing can keep the law, and to force it would falsify the step.
It is an anomaly of scheduling. References that share only the task graph and the routes with the product showed it too, on 0.5.0's graph:

| Step, ms | 1,000 TFLOP/s | 4,000 |
| --- | --- | --- |
| The fine stage, and a new fluid loop with its own solver | 35.92 | 40.46 |
| That loop, with 10% jitter in computation | 36.27 | 40.45 |
| That loop, first come first served | 35.57 | 39.18 |
| Packets, fair queues | 36.28 | 40.73 |
| Packets, DCTCP | 36.14 | 38.23 |

Of 52 wirings of the ten teams, swept from 0.9 to 4 times the speed, one score grew, by under 0.5%, and it was no best buy.
Now that [a pass's sends take turns](../where-the-stages-differed.md), the case grows by 4%, from 38.4 to 40.0 ms.

Test: the last three of `tests/attack/test_heavy_jobs.py`. The last holds the fine and the final stage to the twin at both speeds, in place of two expected failures.
The screen's growth is held under 1%.

Cost: none.

## With the fluid step

The screen now [runs the graph with fair sharing](../fluid-step.md), so it has the anomaly for the same reason as the fine stage. On the expected failure it is nearer the fine step, and grows as much as before:

| Step, ms | Twice the speed | Four times | Growth |
| --- | --- | --- | --- |
| The screen before | 86.0 | 88.1 | 2.4% |
| The screen now | 93.0 | 95.5 | 2.6% |
| The fine stage | 111.1 | 112.8 | 1.5% |

So it stays open. Forcing the law would make the screen agree less with the stage that it stands for.
