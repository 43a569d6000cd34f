# A test with one rank a host is fitted as if all eight GPUs had sent

Kind: wrong answer. Status: fixed.

Found in tests of files. One ring at 35 GB/s on 400G fitted 0.93 on a 4:1 tree and 1 under ECMP, where 0.70 is right.

Cause: The reader kept only the counts of hosts and ranks, and the test was simulated as a training job that fills its hosts. So a `DIV` split lost all groups but its first, and a test ran on the fabric's first hosts even if the cable list named others.

Fix: The reader keeps every rank's host, GPU and group, and only those send. nccl-tests prints the mean of its ranks' times, where we had taken the slowest group's, so the fit now takes the mean too. See [the run that was measured](../the-run-that-was-measured.md).

Tests: The first six in `tests/calibration/test_as_measured.py`, whose bandwidths are worked out by hand.

Cost: None in time. A test with three ranks a host, which was refused, is now fitted. One with groups of unequal size, or over 1,024 groups, is refused.
