# Rows of nccl-tests were missed if other output parted them

Kind: wrong answer. Status: fixed.

Found with 129 public logs and excerpts, from AWS, Argonne, CoreWeave and others. Of the 47 whole all-reduces, two were refused as having no large message, and one for a lost `#`.
Had only the largest row been parted, a smaller one would have been fitted in silence.

Cause: nccl-tests prints a row's size before it times the message. `mpirun --tag-output` and `NCCL_DEBUG=INFO` write between the two parts.

Fix: Those are removed, and the largest row's timing is sought up to the next row. All 47 are read. The rest are other collectives or lack their ranks, and are still refused.

Test: `test_a_row_is_read_across_other_output` in `tests/calibration/test_fit.py`.
