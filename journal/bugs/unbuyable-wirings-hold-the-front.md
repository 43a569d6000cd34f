# Wirings with no order filled half of the front, and hid those that can be bought

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. Under `limits.max_cost: 400000`, 11 of 21 rows had failed orders. One was listed at 323,680, while its order said that it costs 475,960.

Cause: A failed order barred a wiring from the pick, and from nothing else. It stayed on the front at its floor, pruned bounds, and stood in for its neighbours in the race for re-checks.

Fix: `Orders.payable` leaves such a wiring out of fronts and contenders. The search's rivals and the race's tables do the same. It costs nothing beyond [the orders themselves](../one-cost-a-wiring.md).

Tests: `test_the_front_is_that_of_ordering_every_rechecked_wiring` in `tests/cli/test_payable_fronts.py`, and `tests/search/test_floors.py`.
