# The most resilient finalist is paid for a lead that is only noise

Kind: wrong answer. Status: fixed.

Found by a review of the advice. Of two wirings with resiliences of 0.765 and 0.771, each with an error of 0.5%, the shortlist called the dearer `most resilient`, at half as much again.
Its own note said that the two tie. This was shown on invented results, with errors like those that [ECMP gives](resilience-has-no-error.md).

Cause: The role had a margin of its own, 0.1%, which was overlooked when resilience was given an error.

Fix: It goes to the cheapest usable wiring on the front that no rival outdoes by more than the error, by the rule of ties. Each rival is compared, since the best estimate may be so rough that it
ties with everything. Rivals include the wirings off the front that can be finalists. `validation/claims.py` holds reports to this rule, and now also checks that no cheaper wiring meets it.

A first try compared only the front. A finalist off it could then be surely more resilient than the most resilient.

Test: The three tests after that of the knee's errors in `tests/report/test_pick.py`, and the last in `tests/report/test_claims.py`.

Cost: `most-resilient` may name a cheaper wiring than before, and another finalist may show a resilience that is higher within the error. No score changes.
