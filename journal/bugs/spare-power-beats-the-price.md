# An order can use a rack's spare room, and so cost less than its price

Kind: wrong answer. Status: open.

Four racks of 2.5 kW cannot hold twelve hot switches, so the wiring is placed and priced with twelve cool ones, at 195,200. One rack has power to spare, and the order puts a cheaper, hot switch there, for 193,200.
A wiring is ordered only if its price could win, so one whose order would have won by such a saving is passed over. No order is wrong, and none of 500 random quotes showed it. Only one of their 184 on limited racks was priced without a part that could have been cheaper.
A later run showed it in three of 2,000 rich quotes. The worst is seed 931410, whose order is 0.8% below its price.

Cause: The price's programme sees no racks. It keeps their limits by leaving out the parts that were not placed for, where the order's programme has a row for each rack.

| Cure | Why not |
| --- | --- |
| Price each placing with the whole quote | It is a floor, and costs nothing. But a cheap model that fits nowhere would then lower every price on the front. |
| Order only the parts that were priced | The promise would hold, and no buyer would gain. The finalists' orders would only be dearer. |
| A row for each kind of rack in the pooled programme | Not built. It is the right cure, but puts the solver back on the path of every plain wiring on a site. |

Test: `test_no_order_on_a_site_costs_less_than_its_price` in `tests/fabric/test_solver.py`, which is expected to fail.
