# The test of a planted bug fails on starved machines

Kind: broken promise. Status: fixed.

Found by a run of the tests at a load average of 200 to 350: the run with `missing_fence` kept every promise. It did so again in one run of four, on four cores beside 28 busy loops.

Cause: that bug does harm only if an owner that is cut off has a commit under way, and sends it again after its successor has written. A server takes results only within 3 s of
a look at the worker's token, and on starved machines the look itself takes about that long. So the cut-off owner gets no new results, and may have had none in hand.
This is read from the code and the run's timing. That run did not record its commits.

Fix: a planted bug now notes when it takes effect. For `missing_fence`, that is when one batch is written over another. A run is repeated only if it kept every promise
and the bug never took effect. The first run in which it did must catch it, with the same faults, load and demands as before.
There are at most five runs, and one is repeated only if the bug saw commits of results in it.

Test: `test_a_planted_bug_is_caught` in `tests/faults/test_real_processes.py`.

Cost: Up to four more runs of that test on a starved machine.
