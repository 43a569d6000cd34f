# Prices that are quoted in millions print as 1 and 0

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. A cost of 0.67 was shown as 1.

Cause: Amounts under a million were rounded to whole units. Fix: Those under 1,000 keep four figures.

The test is in `tests/report/test_pick.py`. It costs nothing.
