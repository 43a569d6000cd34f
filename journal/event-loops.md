# Quicker event loops, with every bit kept

## The problem

Re-checks were 48% of the whole job. On wirings from real fronts, weighted as in that job, the replay
took 30% of a re-check and pacing 21%. All the validation rests on the scores, so none could move by a bit.

That binds more than it seems. Sums must keep their order. The replay's solver takes tied resources in
whatever order its heap holds them, hashed flows make ties the rule, and the order decides the rounding.
The count of usages that a check of paces reads decides when the next check comes, so it must be kept
even if they are no longer read.

We recorded the loops' inputs from 8 re-checks of each team, drawn in proportion to their time, and ran
old and new code on each in turn, in one process on a busy machine. Equal variants differed by up to 4%.

## Work that could not be avoided

We began by looking for problems that are solved twice, and expected to find many: a ring repeats one
step 510 times.

| Idea | What it could save | Kept |
| --- | --- | --- |
| Remember whole replays or paced runs, across failures, workloads or wirings | Under 1% of the replay: only tiny ones repeat | No |
| Take a seed's paced time from its replay, which has to pace it anyway | Up to 9% of pacing, and those seeds' hashing | At first. It [changed bits](keeping-the-bits.md). |
| Remember the solver's answer for a state that it has met | 8% of the replay, before the cost of looking. Stages drift against each other, so states seldom return. | No |
| The same, whatever the order of the claims, which would change bits | 15% | No |
| Mend resources that share no flow with another outside the heap | Under 1% of the solver's time is in events with only those | No |
| Plan a workload once, for both placements | 1.7 s to 1.1 s, for each process that meets all ten teams | Yes |

## Pacing: 4 to 7 times

| Share of the old loop, on early proposals | Cause | Now |
| --- | --- | --- |
| 44% solving | A typical problem has 3 transfers and at most one resource that binds, and took a dozen allocations and a heap. Team 03's have 300 resources that bind. | A dense table of the watched resources, with no heap (`paces.py`) |
| 22% checking | Each check summed whole rows, of which often six sevenths were zeros | A bound for each 16 columns rules most of them out (`overloads.py`) |
| 35% the rest | A list of tuples as the heap of timers, and counted references | A sorted array, and kernels that count none |

The old heap was lazy: a resource kept its queued level unless that was out by more than the tolerance,
so the bits depend on when it last came to the top. But its order was total, by level and then number.
So the next to fill is the least of the levels that the resources would have on coming up, and just those
queued ahead of it are requeued. That is two passes of vectors. The heap version is now the twin in the tests.

The bound needs no margin. It adds greater numbers in the same order, and rounding never reverses an order.

## Vectors of our own

numba vectorises no minimum of floats without fast-math, and its vector loops pay off only when they are
long. Ours have 1 to 10 turns. `lanes.py` gives kernels LLVM's vector type, which any processor can run.

| Old time over new, with the same bits | Pacing | Replay |
| --- | --- | --- |
| AVX-512 | 5.7 | 1.5 |
| Compiled for AVX2 | 5.6 | 1.4 |
| Compiled for `generic` x86-64 | 5.8 | 1.2 |

No ARM machine was tried, but an emulated one [gave the same bits](keeping-the-bits.md).

## The replay: 1.5 times, and there it stopped

Every event passed three times over all the classes under way. They now lie in packs of eight, and
those passes take 6% of the time. Records in place of parallel arrays, and unsigned indices, came with
that: 1.34 times in all. Comparing the heap's keys as integers made it 1.5.

What is left is the solver, with a quarter in the heap and a fifth each in filling and in finding a
resource's level. We blamed the count of instructions, but taking stores away changed nothing. We then blamed
mispredicted branches, and taking those away helped only where a resource has dozens of claims.

| Variant | Gain | Kept |
| --- | --- | --- |
| No branches over a resource's claims, in mending and in filling | 3-9%. It is 16-30% on team 05's long replays, and up to 14% worse on team 03's short ones. | Yes |
| Also list a fill's uses with vector stores, and update them in one flat loop | About 2% more | No |
| Stop LLVM unrolling short loops, with an empty piece of assembly | 3% | No |
| Keep a resource's level until one of its rates changes | 3%. A fifth of the reads are of that kind. | No: one more rule for every change of state to keep |
| A heap for fills that does not track places | None | No |
| A heap that always sifts to the bottom, without branches | None | No |
| One record for all of a resource, or the rate beside its holder | None | No |

The replay is now 45% of a re-check. We see no large gain that keeps the bits. A new simulator version
could break ties by a resource's number and sum in any order. Parts of the fabric that share no flow
could then be solved apart, and a fill could leave alone those that had not changed.
