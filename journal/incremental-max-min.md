# Max-min rates, mended rather than solved again

## The problem

On six hashed phases of 16,384 flows, solving afresh at every completion was only 7 times faster than
SimGrid. One phase took nearly all the time: an all-reduce scattered over a three-tier fabric has 357
distinct finishing times, and each cost a whole solve of 5 ms. Equal completions were already batched.
The fine stage's flow-by-flow replay was about to have the same loop.

## Options

| | That phase | All six |
| --- | --- | --- |
| Solve afresh | 1,698 ms | 1,943 ms |
| Mend from the lowest level up (`shares.py`), with one pass over the running flows at each completion | 40 ms | 77 ms |
| The same, with a list of changed flows and a heap of finishing times | 14 ms | 35 ms |

We kept the second. The replay passes over its flows at each event anyway, to batch near completions,
so the third row's list would have served only the benchmark.

Not built: solving only the affected connected component, which is SimGrid's way. We expected hashed
flows to join a fabric into one component. Merging equal flows is done before the solver, by the replay.

The first design let a relieved variable rise without bound until some resource stopped it, as in
progressive filling. That has to visit every resource of every such variable. Giving it its holder's
new level at once is simpler, and only a resource that this overloads needs a look.

In the replay it gave the same times to seven digits, 3 to 7 times faster on six of nine cases, and
1.2 to 2.7 times on the rest. The fresh solver went on pacing until [pacing got its own](event-loops.md).
It is now the plain twin, `validation/fine/max_min.py`.

## Where mending lost

We had expected mending never to cost much more than a fresh solve. A scattered MoE at 16,384 GPUs
proved that wrong: a few pooled resources hold 800 classes each, 300 classes start at once, and every
event moves most rates, some of them several times. So mending now gives up when it has read as much as
a fill would, and then rests for a number of events that doubles up to 64.

| Replay, CPU time on a busy machine | BCube dense, 256 GPUs | Dense, scattered, 16,384 | MoE, scattered, 16,384 |
| --- | --- | --- | --- |
| Always mend | 20 ms | 91 ms | 10.6 s |
| Nearly always fill | 65 ms | 208 ms | 2.0 s |
| Give up at one fill's reads (kept) | 17 ms | 68 ms | 2.2 s |
| Give up at two | 16 ms | 70 ms | 3.3 s |

The MoE's step differs by 1e-4 between these, we think because rounding decides which classes end in one batch.

## SimGrid was being timed unfairly

A phase with two finishing times took it 3.3 s, and a profile put 40% of that in changing threads: its
Python actors do so for every flow. Started without an actor, the same phase takes 1.5 s. The ratio in
the manual is against that. Most of what is left is still not its solver, but one other loop of its own.

## Where the gain is smaller

With every flow's size drawn between a half and one and a half times its own, no two end together, and
the pass over the running flows is most of our time.

| Random sizes | Flows | Ours | SimGrid | Ratio |
| --- | --- | --- | --- | --- |
| All-reduce, rail-optimized | 16,384 | 0.49 s | 17.4 s | 36 |
| All-to-all, ZCube | 1,000 | 3 ms | 44 ms | 13 |
| All-to-all, ZCube | 8,000 | 0.15 s | 12.5 s | 83 |
| All-to-all, rail-optimized | 8,000 | 0.17 s | 33.8 s | 202 |

No phase of a job has such sizes. The last finishing times agreed to 3e-15.

## Rounding

On 5,500 random problems of 40 changes each, some with ties broken at 1e-13 to 1e-10, the mending always
ended. It agreed with a fresh solve to 2e-10 while usages lay within a factor of 1,000, and to 2e-6
within a million. Across 1e12 the two disagree outright, since a usage is then below the tolerance.
