# A finalist's card does not say that some GPUs have no cable

Kind: broken promise. Status: fixed.

Found in tests of the commands and pages. Tables gave the number beside the name, but the shortlist's card called such a list cheapest without it.

Cause: the card showed only whose wiring it is. Fix: it shows all that the name does. It costs nothing.

The test is in `tests/report/test_pick.py`.
