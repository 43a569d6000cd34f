# `parallel: auto` listed layouts that Megatron-Core refuses

Kind: a wrong answer. Status: fixed.

A model acting as a tester of 0.8.0 saw interleaved pipelines with fewer micro-batches than stages, and `tp` above the key/value heads. Reading Megatron-LM's checks gave the rest.

Cause: `auto` asked only whether our own model could run a layout.

Fix: `_suits_megatron` has these rules.

| Rule | Where Megatron-LM has it |
| --- | --- |
| Interleaving needs a multiple of `pp` micro-batches | `schedules.py`, with the default size of a group |
| Interleaving without overlapped sends needs three stages | `arguments.py` |
| Overlapped all-to-alls in a pipeline need virtual stages | `transformer_config.py` |
| `tp` divides the heads, the feed-forward width and a GPU's tokens, and `etp` an expert's width | `transformer_config.py` and the tensor-parallel layers |
| 2 x `cp` divides the sequence | `arguments.py` |

A model does not state its heads, so they are taken to be 128 wide. With heads of 64 that only leaves out some larger `tp`.
The newest source accepts a `tp` that is a multiple of the key/value heads. Older releases do not, and our costs take those heads to be divided, so `auto` keeps to the stricter rule.
Uneven stages are kept, since `--pipeline-model-parallel-layout` states them, and DeepSeek-V3's 61 layers have no others.

Test: `test_auto_lists_only_what_megatron_starts_and_a_gpu_holds` in `tests/simulate/workload/test_what_can_run.py`.

Cost: a file with `auto` may get other layouts than under 0.8.0. A stored campaign keeps its own.
