# A fit pays for a `dp_overlap` that was never stated

Kind: wrong answer. Status: fixed.

Found in tests of calibration, as a lead. Exact steps of a job with `dp_overlap: 0`, `ep_overlap: 1` and 400 TFLOP/s, in a file that left `dp_overlap` out,
fitted an `ep_overlap` of 0.09. Another pair of runs fitted 264 TFLOP/s.

Cause: two runs determine two values. The third kept its default of 0.9, and the others made up for it.

Fix: unless `dp_overlap` is stated or fitted, the fit is repeated with 0. It is refused, with the lines to paste, if a rate then moves by over 10%, the model's error, or `ep_overlap` by over 0.1.
`ep_overlap` is first tried on each other run, and is kept if a further run refutes 0. We did not fit both overlaps at once, since the model's own error would then decide between them.

The limit was first 20%, and that still gave wrong steps. A dense job with `dp_overlap: 0` and 400 TFLOP/s was measured on 32 GPUs, and then predicted at a batch of 2,048:

| The run's batch | 32 | 64 | 96 | 256 |
| --- | --- | --- | --- | --- |
| Fitted TFLOP/s | 323 | 357 | 371 | 388 |
| The step's error | +23% | +12% | +8% | +3% |

Each said "0.0% unexplained". The first two are now refused. The example's rate moves by 3%. The published GPT-OSS runs now state the 0.9 that they had assumed.

Test: `test_no_value_pays_for_a_dp_overlap_that_was_never_stated` and the next, in `tests/calibration/test_determined.py`.

Cost: one more search for each fitted value, where `dp_overlap` is not stated. More files must state it, such as one that measures Llama 3 405B on 16,384 GPUs, whose rate would move by 12%.
