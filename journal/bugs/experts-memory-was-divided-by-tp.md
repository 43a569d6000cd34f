# Experts' memory was divided by `tp` where nothing shards them

Kind: a wrong answer. Status: fixed.

A model acting as a tester of 0.8.0 found it. With `tp: 8, pp: 8` and no `ep`, weights and gradients came to 20.9 GB, where the experts alone need 162.
`parallel: auto` liked such layouts, since they have no all-to-alls. For DeepSeek-V3 on 1,024 H100s, three of its four needed 90 to 280 GB.

Cause: `replicas` shards both kinds of weights over a block of `fsdp` x `tp` ranks. With `fsdp: 1` that block was still `tp` ranks, so experts counted as sharded `tp` / (`etp` x `ep`) ways.
Their gradients' all-reduce was divided likewise, and its part within the server was never charged.

Fix: without `fsdp` nothing is sharded. Megatron-LM's own estimate divides experts by `etp` x `ep` alone. `auto` now also tries `etp` equal to `tp`, which is Megatron-Core's default.

Test: `test_only_ep_and_etp_share_the_experts_of_a_job_without_fsdp` in `tests/simulate/workload/test_what_can_run.py`, and the one after it.

Cost: scores change only for a job whose `tp` does not divide `etp` x `ep`, and no benchmark team has one. `auto` takes 0.34 processor seconds for DeepSeek-V3, and took 0.13.
