# A number of 200,000 digits holds up every team

Kind: hang. Status: fixed.

Found in tests of clients. Four such campaign files kept the processes that parse them busy.

The cause: the pattern for exponents backtracked quadratically.

The fix: it is possessive, so the file is refused at once.

The test is the longest case in `tests/campaign/test_two_readings.py`.
