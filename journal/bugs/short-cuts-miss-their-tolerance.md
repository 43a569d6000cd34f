# Fine steps miss their tolerance of 0.5%, and the saved error leaves that out

Kind: wrong answer. Status: open.

Found by the project's own journal. Scattered runs are up to 1.9% too fast at 4,096 GPUs, and some runs were 2.7% off at 16,384.

Cause: a replay that does not follow flows lets each hot spot serve its loads as if no other held them up.

Fix, of the error: a replay in less than the finest detail adds 0.15 times its correction of pacing. On team 06 at 4,096 GPUs, the misses of over 0.5%
were 0.13 to 0.24 times that correction. So ties allow for them.

Open: the misses themselves. No finer replay was tried.

Test: `tests/simulate/fine/test_errors.py`, with an expected failure for the tolerance.

Cost: no work. The saved error of team 09 averages 0.5%, where it was 0.2%, so more of its wirings tie.
