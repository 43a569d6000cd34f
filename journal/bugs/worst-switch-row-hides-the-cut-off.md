# A study's last row hides the GPUs that a switch cuts off

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. It said 0.0% slower where one switch cuts off every GPU.

Cause: The total left out failures with no slowdown. Fix: It has both, as the scores do.

The test is in `tests/report/test_findings.py`. It costs nothing.
