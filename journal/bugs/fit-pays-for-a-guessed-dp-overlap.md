# A fit pays for a `dp_overlap` that was never stated

Kind: wrong answer. Status: fixed.

Found by the tester of calibration, as a lead. Exact steps of a job with `dp_overlap: 0`, `ep_overlap: 1` and 400 TFLOP/s, in a file that left `dp_overlap` out,
fitted an `ep_overlap` of 0.09. Another pair of runs fitted 264 TFLOP/s.

Cause: two runs determine two values. The third kept its default of 0.9, and the others made up for it.

Fix: unless `dp_overlap` is stated or fitted, the fit is repeated with 0. It is refused, with the lines to paste, if a rate then moves by over 20% or `ep_overlap` by over 0.1.
`ep_overlap` is first tried on each other run, and is kept if a further run refutes 0. We did not fit both overlaps at once, since the model's own error would then decide between them.
A smaller effect is still absorbed: among 18 exact pairs, the rates that pass are up to 17% low. The published GPT-OSS runs now state the 0.9 that they had assumed.

Test: `test_no_value_pays_for_a_dp_overlap_that_was_never_stated`, in `tests/calibration/test_determined.py`.

Cost: one more search for each fitted value, where `dp_overlap` is not stated.
