# Long sequences come out too fast

Kind: wrong answer. Status: fixed.

Found by [predicting published runs](../calibration.md#long-sequences-are-not-mended). With a rate that was fitted on shorter sequences, steps were up to 61% too fast.
A rate fitted at the job's own length absorbs the miss.

Cause: One `gpu_tflops` timed both the matrices and attention, whose kernels have a rate of their own.

- FlashAttention's backward pass computes the scores again, so it costs 2.5 forward passes where we count 2.
- FP8 speeds up only the matrices. Transformer Engine's `fp8_dpa` is off by default, and torchtitan converts only linear layers.
- It is not the fabric, since an infinitely fast one changes the long runs in FP8 by under 1%. Nor is it ring attention alone: NeMo's run of 16K tokens has none, and was 25% too fast.

Tried, with `experiments/attention_rate/compare.py`. Each series is fitted on its first run, and these are the errors of its longest, in percent, on an infinitely fast fabric. All but Llama 3 are in FP8.

| Attention's rate | Llama 3 405B | NeMo 8B, 8K | NeMo 7B, 1M | torchtitan 8B | torchtitan 405B |
| --- | --- | --- | --- | --- | --- |
| The matrices' | -11 | -13 | -61 | -50 | -58 |
| Six sevenths, for the backward pass | -6 | -12 | -56 | -46 | -55 |
| Two thirds | +4 | -11 | -45 | -40 | -50 |
| At most 75% of the GPU's preset | -2 | -9 | -28 | -50 | -49 |
| At most 55% of it | +14 | -5 | -3 | -38 | -37 |
| **75%, for the scores beyond 8,192 tokens** (fine stage) | +1 | -13 | -49 | -42 | -52 |

An earlier try by arithmetic gave torchtitan 405B -43 at a half, and -21 at a quarter.

The first fix was the last row. Its share is chosen on Llama 3's run, since the presets' rates are for BF16. All 13 other predicted runs of over 8,192 tokens improve, by 2 to 12 points.
Shorter jobs keep their scores, as their rates were measured with attention in them.

No default mends them all. Fitted on their first and last runs, H100s sustain 267 TFLOP/s on attention under NeMo and 144 to 153 under torchtitan, against about 370 in Llama 3's run.
So no rule can predict a long run from a short one alone, and we added a field.

Fix:

- A workload has `attention_tflops`, and a measurement has `seq_len`. Two lengths fit both rates. Of the runs that were not fitted, NeMo's seven are within 3%, and three of torchtitan's four within 7%.
  The fourth is 22% too slow. Its published throughput lies far above the line through the other three of its series. At the rate from NeMo's long series, a later release's Llama 3 8B goes from -13 to -5%.
- A fit is refused if it would carry one run's rate to a length at which attention's could move the step by over 10%, or multiply two runs' errors by over 2.5.
  We first allowed any length within one span of the runs. torchtitan's 8B fits the matrices at 1,802 TFLOP/s from two long runs, and would then have had over 900 at 6,000 tokens.
- By default, the scores beyond 8,192 tokens run at 75% of the GPU preset's rate at most, since that is for BF16. With no `gpu` there is no such cap.
  We had feared that a run with faster kernels could then not be fitted. A fit at one length therefore scales both rates, and stores both.
- A campaign that an earlier release stored gets `attention_tflops` equal to its one rate, and so keeps its meaning. The first fix had changed those.

With nothing measured or stated, the default is that of the best kernels that we know of, as `gpu_tflops`'s is. `check` prints it.
With only `gpu: h100`, the longest run of each series is 4% too fast for Llama 3, 27% for NeMo, and 46 and 54% for torchtitan, on an infinitely fast fabric.
The four ran on the same GPU, and no field names their software, so no default can meet them all. A lower one would only move the miss to the others, and buy them too thin a fabric.

So a new campaign whose step depends on that rate is refused until it states or fits one, as for `ep_overlap`. The rule is the one by which a fit refuses to carry a rate to another length.
It takes `gpu_tflops` for a rate at 8,192 tokens, and asks how much more attention four times slower than the matrices would add at the job's length. The limit is the model's error, 10%.
These are the published runs nearest to it, on an infinitely fast fabric with the default rate of attention:

| Run | Attention's share of the FLOPs | Could add | Error, with the rate of the series' first run |
| --- | --- | --- | --- |
| NeMo 7B, 8K | 14% | 0 | -8% |
| NeMo 7B, 16K | 25% | 22% | -17%, or -10% against its run of 8K |
| NeMo 7B, 32K | 39% | 54% | -22% |
| torchtitan 405B, 64K | 25% | 56% | -25% |
| Llama 3 405B, 128K | 40% | 97% | 0, as the default is chosen on it |

The first run above the limit already misses by the model's error, and torchtitan's kernels are slower than NeMo's, so a higher limit would let through misses of over 10%. No published run lies between 0 and 22%.
A limit on the share alone would refuse DeepSeek-V3 (22%) and Qwen3 (23%) at 8,192 tokens, whose rates are measured with that attention in them, and pass torchtitan 405B at 32K (14%), which could add 28%.
A limit on the length alone would refuse models with short windows.

Tests: `tests/calibration/test_lengths.py`, and those of long sequences in `tests/simulate/workload/test_context_and_shards.py`.

Cost: Files of long sequences that 0.6.0 took need one more line. Stored campaigns need none, and no example has such a job. Jobs of over 8,192 tokens compute for longer at the same `gpu_tflops`: by up to a third, and by more in FP8. No benchmark team has one. Fitting two lengths on 512 GPUs takes about 2 s.
