# A sharded job's memory lacked the layers that it has gathered

Kind: a wrong answer. Status: fixed.

A model acting as a tester of 0.8.0 found it. For Llama 3 405B on 256 H100s, `parallel: auto` listed `fsdp: 256` first, at 66.5 GB of 80. One whole layer and its gradients take 18 GB more.

Cause: `stage_memory` counted only each GPU's shards.

Fix: `Memory.gathered_gb` follows PyTorch's `fully_shard`. In a backward pass a GPU has the layer's weights, the next layer's (`pre_backward` prefetches them), the layer's own gradients, and the input of the last reduce-scatter, which is freed only in the next `post_backward`.
That is 10 bytes for each weight of the largest layer. The embedding and the output layer belong to the root, which stays gathered. Experts that `ep` alone spreads are not gathered.
`auto` now lists `tp: 2, fsdp: 128` for that job.

Test: `test_a_sharded_job_holds_two_whole_layers_and_their_gradients` in `tests/simulate/workload/test_what_can_run.py`.

Cost: no score changes.
