# A blank field beside `<<` cancels the merged value

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. A blank `parallel:` gave the default.

The cause: the blank replaced the merged value, and was then dropped.

The fix: a blank keeps it.

The test is `tests/campaign/test_two_readings.py`.
