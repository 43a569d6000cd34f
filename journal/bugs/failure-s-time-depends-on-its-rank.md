# One failed switch has two fine times, by whether the screen ranks it worst

Kind: wrong answer. Status: fixed.

Found during work on the simulators. On a ring of leaves one switch gave 6.76 s as the likeliest, and 6.93 s as any other.

Cause: any other is paced first, to see whether it is of interest. That could spend all the work that a run may have on seeds, and leave it one replay.

Fix: a failure that proves of interest is run afresh, like the likeliest. Its time follows from the wiring, the switch and the job alone.

Test: `test_a_failure_takes_as_long_whatever_other_switches_are_suspects` in `tests/attack/test_worst_failure.py`.

Cost: up to 0.3 s of seeds again, for each failure that is worse than the likeliest.
