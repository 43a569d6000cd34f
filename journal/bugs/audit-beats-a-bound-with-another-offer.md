# `audit` let one offer's screen answer for another's bound

Kind: wrong answer. Status: fixed.

Found by reading the code. Each offer has a front of its own, and a dear offer is dominated everywhere by a cheap one. So `audit` would have passed
a campaign that ended with a dear offer's best wiring left as a bound.

Cause: It held all bounds against one front of all screens.

Fix: It does so for each offer.

Test: `tests/cli/test_audit.py`.

Cost: None.
