# An all-reduce over two GB200 racks is 11% too slow

Open. CoreWeave measured 810 GB/s. The model gave 742, and gives 720 now that it has [NCCL's latency](../collective-latency.md) for each of 144 ranks.

Cause: no ring can pass 742 GB/s on those scale-up links, so the measured run probably reduced in the NVLink switches (NVLS). That is not modelled.
Letting the latency run beside the bytes within a rack would bring back 742. It was not done, since only this measurement speaks for it.

[AWS's runs on two servers](../published-network-runs.md) miss likewise: by 32% on H100s, and 57% on A100s with 50G a GPU. The A100s have no NVLS. Between two servers a tree sends the buffer once each way, where a ring sends it nearly twice, and our tuner picks the ring.
Scatters and gathers, which the default software uses, have no trees.

Tests: `test_an_all_reduce_reaches_the_measured_bus_bandwidth` in `tests/simulate/workload/test_stock_nccl.py`, and the last in `test_published_runs.py` beside it.
