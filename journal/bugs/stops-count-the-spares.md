# A job's stops include the failures of spare GPUs

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. A job on 32 of 256 GPUs was said to stop 256 times a year.

Cause: Only the time lost was scaled to the job. Fix: Stops are scaled to the GPUs in use.

The test is in `tests/report/test_pick.py`. It costs nothing.
