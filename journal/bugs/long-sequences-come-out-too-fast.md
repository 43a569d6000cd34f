# Long sequences come out too fast

Kind: wrong answer. Status: open.

Found by [predicting published runs](../calibration.md#long-sequences-are-not-mended). With a rate that was fitted on shorter sequences, steps are up to 58% too fast.
A rate fitted at the job's own length absorbs the miss.

Cause: it is in computation, since an infinitely fast fabric changes the two tested series by under 0.3%. One `gpu_tflops` times both the matrices and attention, which probably runs slower.

Tried, by arithmetic only: each predicted step was scaled as if attention's scores ran at a share of the matrices' rate, and fitted again on the first run of its series.

| Attention's rate | NeMo 70B | NeMo 8B | torchtitan 405B at `cp` 2, 4 and 8 |
| --- | --- | --- | --- |
| The same, as today | -6% | -13% | -30%, -42%, -58% |
| A half | -3% | -9% | -23%, -29%, -43% |
| A quarter | +3% | -2% | -14%, -11%, -21% |

None brings all within 10%. These runs are in FP8, and no other run was held back to test a factor on, so none became a default.

Left to try: a rate of its own for attention, fitted from two measured lengths.

Test: `test_long_sequences_are_predicted_from_a_shorter_one`, in `tests/simulate/workload/test_context_and_shards.py`, is an expected failure.
