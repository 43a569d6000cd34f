# The screen waits too long for the stage with the unluckiest hashes

Kind: a wrong answer. Status: open.

Found while restoring a check. On team 01's meshed pods under ECMP, a test held the screen's step 2% ± 1 above its fluid step, with a reference of 3%. It was changed to 4% ± 1.5, and its reference to 4%, with no measurement on record. The screen now adds 4.9%.

A final score takes the mean of many hashes, and is 2.543 s where the screen has 2.575 s. So the screen is 1.3% too slow there, where the first test allowed a point either way. No cure has been tried.

Test: `test_the_wait_for_the_unluckiest_hashes_is_that_of_a_final_score`, in `tests/simulate/screen/test_fluid.py`, is expected to fail.
