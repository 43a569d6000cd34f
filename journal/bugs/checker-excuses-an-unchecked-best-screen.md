# The fault checker accepts a settled pick whose best screen was never re-checked

Kind: weak check. Status: fixed.

Found by a review of the tests that 0.6.0 changed, and [noted then](../last-check-of-0.6.0.md). A doctored record passed with an unchecked best screen beside a user's design that was 9% worse.

Cause: A design with fine scores and no screen counted as one of the best screens if it came within a tenth of them.

Fix: Such a design excuses the screens only if it beats them all by 1%.

Cost: None.

Test: `tests/faults/test_checker.py`.
