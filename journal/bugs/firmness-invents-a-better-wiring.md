# Firmness names a better wiring in a case that changes no score

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. Under a cost filter, it replaced the pick though neither wiring's scores moved.

Cause: The few wirings were ranked alone, and the knee depends on all of them. Fix: All are ranked. Those that were not screened
again move as the pick does, and cannot be chosen.

The test is in `tests/report/test_firmness.py`. Cost: One ranking of the whole front for each case.
