# A losing vendor's cut was taken off the parts that all offers share

Kind: a wrong answer. Status: fixed.

A model acting as a tester of 0.8.0 put the NICs under the top-level `hardware`, and gave one offer the other's prices plus 25%. The loser was told that 9.8% off wins, where it needs 20%. The winner's bearable rise was understated too.

Cause: `Cuts` let the whole order fall with the cut. No result said how much of it is for shared parts.

Fix: Shared parts and their replacements stay as they are, and still count towards a discount's threshold. In a campaign with offers, an order now saves what each phase has `spent` on each part. A price that is no floor is counted from its needs, which is exact.
A floor that has not been ordered, and an order of 0.8.0, have only their needs. Those tell the cheapest switches and NICs, and whatever is left is shared if the offer has no links of its own. That is an estimate. Such a floor only steers which wirings are re-checked.

The same tester saw "It would win with a6a8ba32 below 2.144M, a cut of 580,342" after another wiring's price, so that the sum looked wrong. The sentence now gives that wiring's own cost.

Tests: the last three in `tests/report/test_cuts.py`, which apply each cut as a new quote. Cost: about 40 bytes in an order for each part and phase.
