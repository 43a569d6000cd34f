# What a screen costs besides its routing

**Problem.** A saved screen of teams 01 to 08, with the proposals dropped before it, cost 16 to 35 ms against a target of 10.
Routing and failures had been rebuilt. This entry is about the rest: the expected maximum, Python, the wiring, and a campaign's set-up.

The proposals of eight searches of 3,000 results were recorded with their rivals, and their second halves replayed. The machine's 32
virtual cores carried a load of 15 to 35, and repeats differed by a fifth, even with both versions on one core. So most gains below are shares of a
profile (`perf` for kernels, `py-spy` for Python). [performance.md](figures-of-0.4.0.md#the-evaluator) has the totals.

| Where 27.7 ms went | Share |
| --- | --- |
| Failures, with their peaks | 37% |
| Healthy routing | 19% |
| Healthy peaks | 12% |
| The wiring: graph, key, checks and bill | 11% |
| Python around the screen's kernels | 14% |
| Other kernels | 7% |

No line of Python had over 0.5%. A Python call between two kernels costs three to five times what it does in a loop, since the kernel has
emptied the processor's caches. So fewer calls gain more than cheaper ones.

## What each change gave

| Change | Before | After |
| --- | --- | --- |
| The expected maximum: steps once for each kind, and cells in bands (the four hashed teams) | 31.6 ms | 29.0 ms |
| A job's stagger is fitted and applied in one kernel | 3.8% | about 2% |
| A load is routed and tallied in one call | about 3.5% | about 2.5% |
| Servers that are alike are counted once, wherever they stand | 1.0% | 0.5% |
| The islands under which a job has its routes are remembered | 1.0% | 0.2% |
| Loops take and return arrays without the buffer protocol | 3.3 µs a call | 1.8 µs, or 4% of a wiring |
| Ten campaigns' set-up: servers are seated in a kernel, and keys need no sort | 2.06 s | 1.15 s |
| The same, in memory: no second copies of arrays | 90 MB | 60 MB |

The set-up matters more than it looks. Each of 1,000 evaluators sets up all ten campaigns and then screens about 1,000 wirings, so it was
2 ms a screen, and two seconds of the job's sixty.

Indexing leaves' failures once for all loads with the same orbits gave nothing that could be measured. It was kept, since the steps are
now gathered from the table in one call.

## The expected maximum

Counts for one saved screen showed where the work was:

| | Kinds | Uses of a kind by a lane | Steps put in cells | Cells read | Binomials |
| --- | --- | --- | --- | --- | --- |
| Team 08, healthy | 8,200 | 58,000 | 1,045,000 | 62,000 | 8,500 |
| Team 05, failures | 15,700 | 112,000 | 468,000 | 288,000 | 5,900 |

Each use looked its steps up again in a table of 4 MB, and each sum read 400 cells, though the maximum is all but sure to lie in the top
third. A kind now keeps its steps, and cells are filled from the top in bands. The first band ends where the last sum did, which
changes the work and no bit.

One part is a cheaper formula: chances under 1e-9 are left out, where it was 1e-12. On 1,100 saved wirings that moved no step time
or resilience by more than 1e-7. The twin shares the formula, and still agrees within 1e-11.

| Not built | Why |
| --- | --- |
| Merging kinds by lane | The last entry's guess. It leaves a third of the uses, but doubles the binomials, which cost more each. |
| Lanes side by side in one vector | They would share one grid of cells, so a failure in one stage would move every stage's pace. |
| Logarithms, so that a failure subtracts from the healthy cells | A failure changes 20 to 40 kinds, twice each. That is as many steps as its one new sum has now. |
| Leaving out chances under 1e-6 | A third fewer steps, or 2% of a hashed screen, for errors near 1e-4 (both est.). |
| Coarser kinds | They move scores by about as much as a mild failure does (est.). |

Peaks are still a fifth of a hashed team's time. A step takes about 4 ns against a floor of 1, in loops of five to ten turns.

## The target is missed

On an idle machine, in searches of 1,500 results, with the changes to routing, failures and giving up of the same days:

| Mean, ms | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | Fresh |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `9921ead` | 12.5 | 18.0 | 21.6 | 43.8 | 24.1 | Unfinished in 75 s | 22.8 | 37.2 | 35.4 |
| `594ac49` | 15.8 | 16.8 | 20.2 | 28.3 | 19.1 | 29.7 | 16.7 | 32.0 | 31.3 |

These are medians of three runs, but team 04 finished only one at `9921ead`. The two searches differ: the later one mostly gives up fewer
wirings, and breeds others. Team 01 got dearer by that alone, since its recorded proposals went from 19.7 to 17.4 ms. On those, the eight teams' mean had gone from 34.0 to 26.1 ms by `afa4013`,
with 12% more of them saved.

That run also showed a pause of 7 s in every new process. Three kernels that the proof never calls were missing from the list
that is compiled ahead. A test now holds the list to the screen's kernels.

## Memory

With ten campaigns, a real evaluator was over 500 MB in 1,801 of 24,299 steps, and held up to 523 MB between them.

| What it holds | MB |
| --- | --- |
| The process and its kernels, of which 140 are shared with the template | 160 |
| The screens' set-up and caches | 120 |
| The re-checks' set-up | 90 |
| Two idle workspaces | 94 |
| For a moment: a large screen's demands, or a large re-check | up to 300 |

Now only one workspace is kept, and a re-check reuses its memory. The heap was also trimmed only 60 MB above what the last trim had
left, and a trim beside a large site raised that mark for good. With both mended, 60 of 27,708 steps are over 500 MB, and the most is
638 MB where it was 802. So the target is still missed. The rest needs less kept for re-checks, and a lower limit on kept demands.

Dropping the bitcode that numba keeps beside each kernel would save 36 MB. It was left, since that memory is shared and the attribute is private.

## A wrong guess

We expected an evaluator that alternates between campaigns to lose its caches. Seven teams' proposals took 19.7 ms in turn and 19.5 ms
team by team. One wiring already fills the processor's own caches, and plans are keyed by geometry and not by campaign.

## A stale kernel

Changing how arrays are returned ended a process on a missing symbol. A kernel's cache is named after the modules that it imports, and
`portable.py` imports `spans.py` inside a function. One loop has no array among its arguments, so nothing else named that module either.
An upgrade would have met the same. Imports inside functions now count.

## `check`, `export` and a new quote

These had slowed since 0.3.0: the first two interpret their loops, and a quote's results now pass through the service one by one.

| | 0.3.0 | Before | Now | By |
| --- | --- | --- | --- | --- |
| `check`, 16,384 GPUs, s | 0.8-1.3 | 2.0-3.2 | 1.8 | Ordering and placing switches only if a limit or a cable's reach could refuse the wiring |
| `export` by a family's name, s | 0.9-1.3 | 1.8-2.7 | 1.5-2.3 | Building it once and not twice |
| A quote of 100,000 results, evaluators' s | | 19 | 7.7 | Keeping a result's family if the textbook builds are the same |

Both commands are still slower than in 0.3.0. Closing that needs a second, numpy version of each loop, or a wait for numba.
