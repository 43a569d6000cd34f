# A healthy test of GB200 trays fits a link efficiency of 0.05

Kind: wrong answer. Status: fixed.

Found in tests of files. 36 trays ran with `NCCL_MNNVL_ENABLE=0` and `MOD 4`, and each 400G NIC carried 47 GB/s. The fit was 0.052 where 0.94 is right, with "0.0% unexplained".

Cause: Each 18 trays were taken to share NVLink, so that 18 NICs served each ring. The output does not say which did.

Fix: A test in which a group has ranks on two hosts of one server must state its `gpus_per_server`, and is simulated with those domains. An unsplit test that NVLink plainly limits still needs none, since nothing is fitted to it. One that is far slower is no longer said to be limited by NVLink.

Tests: `test_trays_are_fitted_once_their_nvlink_domains_are_stated` and the next, in `tests/calibration/test_as_measured.py`.

Cost: One new field. [The run that was measured](../the-run-that-was-measured.md) has the times.
