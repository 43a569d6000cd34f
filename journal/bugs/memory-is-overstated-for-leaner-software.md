# The estimate of memory is too high for software that is leaner than stock Megatron-Core

Kind: a wrong estimate. Status: open in part.

`python -m validation.memory` showed it when the estimate was written. It was half of what torchtitan reserved, and above the GPUs' memory for 5 of 38 published runs.

**The low side is mostly fixed.** A sharded job lacked [its gathered layers](sharded-memory-lacked-the-gathered-layers.md), and its loss. PyTorch's cross-entropy keeps the log-probabilities in FP32, and its backward pass makes two more tensors of that size.
Megatron-Core's works in place, beside the BF16 logits. No term was fitted.

| Run | Reserved, GB | Before | Now |
| --- | --- | --- | --- |
| torchtitan 8B, 32K tokens | 83.9 | 45.2 | 77.3 |
| torchtitan 70B, `tp: 8` | 71.9 | 37.1 | 50.3 |

I did not find the 70B run's other 22 GB. The figure is what the allocator reserved, and not what was in use.

**The high side is open.** DeepSeek-V3 comes to 115 GB of 80, of which 102 are activations. I worked out by hand what each known saving gives:

| Activations kept | Of ours | Total, GB |
| --- | --- | --- |
| Stock Megatron-Core, as now | 100% | 115 |
| With its `--recompute-modules layernorm mla_up_proj moe_act` | 57% | 71 |
| With those, and the FP8 caches and BF16 moments of DeepSeek's report | 34% | 47 |

So the software explains the gap, and a campaign has no field that names it. Reading `recompute: selective` as the second row would make this run fit. But by default Megatron-Core recomputes only attention's core, so `auto` would then list layouts that do not run.
The estimate therefore stays that of stock software. `auto` may miss a layout that leaner software can run, and a listed one is [left out](a-layout-that-cannot-fit-won.md) only beyond 1.5 times the memory.

Test: `test_every_published_run_fits_its_gpus` in `tests/simulate/workload/test_what_can_run.py` is expected to fail. The one before it shows that none would be left out.
