# A losing offer still lost after its stated cut

Kind: wrong answer. Status: fixed.

Found in tests of bills. An offer listed at 500,000, with 10% off orders from 500,000, "would win" with 11.2% off. That order no longer reached the discount, and lost. The true share was 20%.

Cause: The cost was taken to be linear in the cut.

Fix: `report/cuts.py` prices each phase's order at its own total after the cut, and solves each stretch between thresholds. The report gives the least cut, and names larger ones that may lose again.
A cost of 450,000 may be with or without that discount, so a result's `needs` gained a fifth entry: the discount on each order, only if there is one. Assembling the wiring again would have told too, but in every reader of a report.
A result of 0.6.0 lacks the entry, and is taken to have the discount that its cost reaches.

The cut is for the parts that the wiring has now. Other parts may keep a discount, and so win with a little less.

Test: `tests/report/test_cuts.py`.

Cost: That entry, of a few bytes.
