# The screen's step is 12% shorter than its own traffic takes to leave one NIC

Kind: wrong answer. Status: fixed.

Found in tests of scores, with experts on one stage and a distributed optimizer.

Cause: the weights' gather and the first pass's all-to-alls each had the whole NIC. So did a stage's forward and backward sends.

Fix: the overlapped gather lasts at least as long as all that is sent beside it, and the step as long as all that a stage sends
(`simulate/screen/covers.py`). Both times come from loads that are routed anyway.

The first try put the screen 5% above the fine stage on thin uplinks. The first stage's mix had the sizes of the largest stage, and the
floor inherited that. It has its own sizes, which also cut an older excess from 5.6% to 1.7%.

Test: `tests/attack/test_heavy_jobs.py`. The law held on 700 random jobs, of which 3 in the first 150 broke it before.

Cost: with the other mends, a screen of team 06, which loses no servers, went from 10 to 12 ms.
