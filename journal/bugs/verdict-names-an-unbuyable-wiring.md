# A proposal was said to be beaten, for less money, by a wiring that cannot be ordered

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. Of a proposal at 350,240 it said that `fd682c53` is as good for 24,460 less. That wiring's saved order had failed at 478,240.

Cause: The verdict took its rivals from the front by prices. The set of failed wirings was built in the ranking, and not where verdicts choose their rivals.

Fix: `Overview.offers` leaves out every wiring that has failed a re-check or an order, and all verdicts go through it. A proposal whose price is a floor is ordered when it is scored, which adds one order's time to `score`. If that fails, its verdict says that it cannot be bought.

Tests: The tests of verdicts and of later scores in `tests/cli/test_payable_fronts.py`.
