# The screen gives every stage's all-to-alls the latency of one stage's long route

Kind: wrong answer. Status: open. It is fixed for collectives in a packed job's passes.

Found by the tester of the changed scores. Four stages had `ep: 16` and `ep_overlap: 0.5`, and only the last one's all-to-alls crossed a spine. The screen's step over the fine one was:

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
