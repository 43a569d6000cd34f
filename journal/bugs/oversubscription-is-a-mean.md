# A tier with a 4:1 leaf is called not oversubscribed

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. Spare uplinks on other leaves hid the starved one.

Cause: Bandwidth was summed over the tier. Fix: The worst switch's ratio is given.

The test is in `tests/report/test_findings.py`. It costs nothing.
