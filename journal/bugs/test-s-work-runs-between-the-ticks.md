# A test's work ran between the ticks that count it

Kind: a test that failed by chance. Status: fixed.

**Found by** CI, once: a step of 0.6 processor seconds got its score under a limit of 0.3.

**Cause.** An evaluator's limit is `ITIMER_PROF`, which Linux counts by sampling at each tick. The tests' engine spun on `time.thread_time()`, and each such call brings the scheduler's accounts up to date. On a shared core the thread therefore gave way as soon as its slice ended, which is before the next tick, and the tick was charged to its neighbour. Beside one busy loop, a timer of 0.3 s fired after 0.48 to 0.53 s when the loop read the clock every 0.1 ms, and after 0.32 to 0.34 s when it read it every 30 ms. Our first guess, that the handler which logs the stack swallowed the signal, was wrong.

The product's evaluators do not spin on that clock, and their limit is 120 s for steps of a few seconds, so a late timer would only delay the end of a hang.

**Fix.** The engine's `work` spins on the monotonic clock, which makes no system call, and reads its processor time only when that much could have been used. The test, its limit and its 0.6 s are unchanged.

**Test.** `test_one_step_that_takes_longer_than_the_limit_gets_its_score_at_a_later_try`, pinned to one core beside a busy loop, failed seven times in eight before, and none in eight after.

**Cost.** None.
