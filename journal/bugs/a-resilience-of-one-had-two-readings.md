# A resilience of 1.000 was taken for a thousand

Kind: wrong answer. Status: fixed.

Found in tests of the fixes to files. `front --min-resilience 1.000` was refused as having two readings once a wiring had 0.9995 or more, and so was `1`. The page filtered that wiring out.

Cause: Filters read a wiring's shown figure back, and the new rule against ambiguous numbers applied to that too. Release 0.6.0 did not have it.

Fix: A shown resilience is read as a small figure.

Tests: `tests/report/test_pick.py` and `tests/report/test_report.py`. No cost.
