# Four digits of a key export another wiring

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. The digits of the buyer's own wiring gave the bill of a member of the front.

Cause: The search stopped at the first group of results with a match. Fix: All results are read, and shared digits are refused
with the whole keys.

The test is in `tests/cli/test_names.py`. Cost: A short key reads the whole log.
