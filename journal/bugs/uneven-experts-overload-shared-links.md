# Uneven experts put too much on shared links

Kind: a wrong answer. Status: fixed.

It had been known since `expert_imbalance` was written, and showed again while [a hot expert's traffic](a-hot-expert-sent-a-token-twice.md) was being capped.
With `dispatcher: alltoall`, one expert a GPU and an imbalance of 4, uplinks carried four times their bytes. So a thin fabric looked worse than it is, and the pick could be too dear.

Cause: every message of an all-to-all was as large as the busiest GPU's. That is right for its NIC, which sets the pace on a full fabric. But an imbalance only moves tokens, so the sum of all messages should not grow.

Fix: the all-to-all has the size of the other experts' messages, and a second round has what the hot expert's have beyond that. Two rounds in turn are what fair sharing gives: all messages go on at one rate until the small ones have ended.
The second round is plain pairs, from the hot GPU to each other member. Under `deepep` all the members in its server are hot. Where members relay, each pair ends on the sender's rail, so rails that nothing joins still have routes.

Where a group straddles racks, the other rack may lack the sender's place. The pair then ends on the member whose distance from that place has most factors of two. The greatest common divisor with 72 was a wrong guess: it prefers 36 to 8, which left eight rails with no route.

An earlier look had rejected plain pairs, as they would either cross rails or miss the one NIC that limits. It had moved the hot GPU's end onto the other's rail. Moving the other end has neither fault, and needs no new kind of load in either simulator.

These are fine scores of the packed step in seconds, for 1,024 GPUs in groups of 64, under `spray`, with no overlap:

| Dispatcher and imbalance | Full rails, before | After | A 4:1 fat tree, before | After |
| --- | --- | --- | --- | --- |
| `alltoall`, 1 | 0.345 | 0.345 | 0.859 | 0.859 |
| `alltoall`, 2 | 0.550 | 0.549 | 1.559 | 1.058 |
| `alltoall`, 4 | 0.958 | 0.955 | 2.952 | 1.448 |
| `deepep`, 4 | 0.405 | 0.406 | 0.960 | 0.846 |

The screen is within 1% of each. What the model still assumes:

- The hot expert is on the first member of every group, in every layer. A real one differs by layer, so a wiring that is weak at some other GPU is a little slower than its score, and one that is weak at the first is faster.
- The second round has its own latency of a few microseconds, which was 0.3% of the step above at an imbalance of 1.001.

Tests: `tests/simulate/test_hot_experts.py`, by hand and against both twins, and `test_uneven_experts_add_nothing_to_the_bytes_of_a_whole_all_to_all` in `tests/simulate/workload/test_what_can_run.py`.

Cost: a campaign with an imbalance took up to half as long again to set up, and about a tenth longer for a fine score. Others keep every bit, and none of the benchmark's ten has one.
