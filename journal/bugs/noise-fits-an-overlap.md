# Noise fits an overlap

Kind: wrong answer. Status: fixed.

Found in tests of answers. The whole range of `ep_overlap` moved a run by 1.6%. The run was 8.7% faster than all of it, and fitted full overlap, so that the planned job took 9.43 s for 15.18 s.

Cause: An overlap had to move a run by 1%, while the run could miss by 10%. Asking that experts cross the fabric mended this case, but left the same noise to fit `dp_overlap`.

Fix: One figure, the model's error of 10%, is both the least effect and the largest miss.

Test: `test_an_effect_within_the_models_error_fits_no_overlap` in `tests/calibration/test_determined.py`.

Cost: MegaScale's runs no longer fit a `dp_overlap`. Its four middle runs are 1.8 to 5.9% too fast, where that fit left 0.1 to 3.6%. GPT-OSS fits as before.
