# An ordered wiring kept its price's failure rates, optics and phases' power

Kind: a wrong answer. Status: fixed, but for the picks of campaigns that 0.8.0 scored.

Found by a model acting as a tester of 0.8.0, as two bugs. A table of phases said 5.5 and 7.7 kW, where the racks drew 7,728 and 9,872 W. A pick's switches were counted as 0.24 failures a year, where those of its order fail 1.60 times.

Cause: A saved order had only its costs and its whole power, so the rest stayed the price's.

Fix: The checker now counts what stands in each phase from the order's own seats (`fabric/order/fitted.py`). The order saves each phase's power, copper and optics, and the failure rates, in about 60 bytes a phase. A vendor's claimed rate is weighed by the order's parts too, which solves up to four orders again for each claim.
Orders of 0.8.0 lack those. `explain` counts them from the saved layout. A pick of such a campaign still has its price's rates and optics, and is marked as scored by an older simulator.

Tests: `tests/fabric/test_ordered_figures.py`, and `test_explain_counts_the_parts_that_its_order_buys` in `tests/fixtures/test_old_floors.py`.
