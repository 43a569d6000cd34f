# The filter that is advised against stops doubles them

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. With `port_failover: false`, the advised pick stopped twice as often, and did not say
so.

Cause: The advice looked only at GPUs cut off. Fix: It is given only if a job survives on some wiring that passes. Stops are
stated whenever a switch can stop the job.

The test is in `tests/report/test_pick.py`. It costs nothing.
