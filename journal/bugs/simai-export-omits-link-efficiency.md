# The SimAI export does not say that it drops the links' efficiency

Kind: missing note. Status: fixed.

Found in tests of files, by reading. The export lists where SimAI differs from the scores, but its links run at full speed whatever `link_efficiency` was fitted.

Cause: No note covered that field.

Fix: One does.

Test: `test_the_simai_export_says_that_it_lacks_a_fitted_efficiency` in `tests/calibration/test_fit.py`.

Cost: None.
