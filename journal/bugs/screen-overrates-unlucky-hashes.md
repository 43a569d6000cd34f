# The screen waits too long for the stage with the unluckiest hashes

Kind: a wrong answer. Status: open.

Found while restoring a check. On team 01's meshed pods under ECMP, a test held the screen's step 2% ± 1 above its fluid step, with a reference of 3%. It was changed to 4% ± 1.5, and its reference to 4%, with no measurement on record. The screen now adds 4.9%.

A final score takes the mean of many hashes, and is 2.543 s where the screen has 2.575 s. So the screen is 1.3% too slow there, where the first test allowed a point either way.

We suspected the law of the luck. The screen takes a stage's busiest link to follow Gumbel's, but a few flows on a link have a lighter tail. A normal law would take an eighth off the luck of eight stages, which is enough here.
So we drew 100 hashes of this wiring and of 13 from the team's front whose luck is over 0.3%. The slowest of eight stages was 0.88 to 1.01 times as many deviations out as Gumbel's law says, and 0.96 on average. So the law is not the cause.
Nor is the luck too large in general. The screen is too slow on six of the 14, by up to 1.5 points, and too fast on eight, by up to 5.3. Less luck would mend the test and worsen most wirings, so nothing was changed.
What is left to look at is the fluid step under it, which takes each stage's links at their mean.

Test: `test_the_wait_for_the_unluckiest_hashes_is_that_of_a_final_score`, in `tests/simulate/screen/test_fluid.py`, is expected to fail.
