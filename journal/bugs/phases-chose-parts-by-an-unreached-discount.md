# With phases, dearer parts were chosen for a discount that no order got

Kind: wrong answer. Status: fixed.

Found in tests of orders. A cable had 35% off from 2,000, and each of two phases needed 1,024. Both bought it at its list price, which raised the bill by 24%.

Cause: parts were chosen for the final wiring as one order, and only then shared out among the phases.

Fix: each proposal is priced by its phases' own orders, in `fabric/tender.py`.

Test: `test_a_discount_that_no_phase_reaches_chooses_no_part` in `tests/fabric/test_tender.py`. It fails on 0.6.0.

Cost: see [choosing parts by their orders](../tender.md).
