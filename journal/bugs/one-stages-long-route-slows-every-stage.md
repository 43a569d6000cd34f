# The screen gives every stage's all-to-alls the latency of one stage's long route

Kind: wrong answer. Status: fixed.

Found in tests of the changed scores. Four stages had `ep: 16` and `ep_overlap: 0.5`, and only the last one's all-to-alls crossed a spine. The screen's step over the fine one was:

| `hop_latency_us` | 0.6.0 | With [all the latency in each part](overlapped-collectives-lose-latency.md) | Now |
| --- | --- | --- | --- |
| 1 | 0.995 | 1.023 | 1.004 |
| 5 | 0.98 | 1.14 | 1.02 |
| 100 | 0.86 | 1.60 | 1.04 |

Cause: a load has one longest route for all its stages. 0.6.0 had that too, and gave 1.54 with no overlap. With a partial overlap, the latency that it left out hid the excess.

Fix: each stage of a packed job was already routed alone for the collectives in its passes. It now takes that load's longest route.
On 813 small random cases the mean error of the packed step went from 2.60 to 2.54%.

Left: moved jobs, all-reduces and sends between passes still take the longest route of any stage. They would need a longest route for each lane of a load, which was not tried.
On five small jobs with one stage across the spine, the screen was up to 1.4% too slow at 1 µs a hop, 7.9% at 5 µs and 42% at 100 µs.

Test: `test_a_stages_all_to_alls_have_the_latency_of_its_own_routes`, in `tests/attack/test_latency.py`. The test after it is an expected failure for what is left.

Cost: no further load is routed. It was not timed.

## Later

Any stage that is routed alone for itself now takes that load's longest route. That covers a packed job's first and last all-reduce, which usually end the step, and its sends if there are fewer micro-batches than stages.
The screen was too slow by these percentages on six small jobs with one stage across the spine:

| `hop_latency_us` | Before | After |
| --- | --- | --- |
| 1 | 0.1 to 0.8 | 0 to 0.4 |
| 5 | 0.5 to 3.8 | 0 to 2.0 |
| 100 | 14 to 36 | 0 on three, and 11 to 30 on the rest |

Still open: a full pipeline's sends, a middle stage's all-reduce, and moved jobs. A longest route for each lane would widen every pace, share and patch of a failure, and was not built for 0.4%.
The expected failure is now a full pipeline.

Two sites probably show the same fault. Two interleaved pipelines of four stages over 20 km took 8.2 and 12.9 ms in the screen, and 6.7 and 10.2 ms in the fine stage. In one room the stages agreed within 0.3%.

## The rest

A longest route for each lane is not needed. Whether latency can matter is known before any wiring: it does if a route through one more tier could add 0.2% to the ideal step, or if the cluster has several sites.
Every packed or drained stage is then routed alone for that collective, and so has its own longest route. The full pipeline at 100 µs a hop now passes its test.

Below that limit a stage can still be charged up to 0.2% of the step for each tier that it does not cross. Scattered stages all have the longest route, and an all-reduce of stages side by side has that of its prefix.

Cost: a load for each stage, where it applies. The ten teams and the examples are at 0.001 to 0.11%, so none routes more.
