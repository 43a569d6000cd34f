# 16-bit gradients lost their FP32 copy

Kind: a wrong answer. Status: fixed.

A model acting as a tester of 0.8.0 found it. With `gradient_bytes: 2` a weight took 4 + 12 / d bytes with d replicas. The table in Megatron-Core's guide to its distributed optimizer has 4 + 16 / d, which is up to a quarter more.

Cause: the optimizer's state was always 12 bytes. The same mistake counted FP32 weights twice.

Fix: it is Adam's 8 bytes, and 4 for each of the weight and the gradient that is not already in FP32.

Test: `test_a_weight_takes_what_megatrons_table_says` in `tests/simulate/workload/test_what_can_run.py` has all six entries of that table.

Cost: no score changes. The published Selene and MegaScale runs rise by 7 to 10 GB, and all still fit.
