# An order can use a rack's spare room, and so cost less than its price

Kind: wrong answer. Status: fixed.

Four racks of 2.5 kW cannot hold twelve hot switches, so the wiring is placed and priced with twelve cool ones, at 195,200. One rack has power to spare, and the order puts a cheaper, hot switch there, for 193,200.
A wiring is ordered only if its price could win, so one whose order would have won by such a saving is passed over. No order is wrong, and none of 500 random quotes showed it. Only one of their 184 on limited racks was priced without a part that could have been cheaper.
A later run showed it in three of 2,000 rich quotes. The worst is seed 931410, whose order is 0.8% below its price.

Cause: The price's programme sees no racks. It keeps their limits by leaving out the parts that were not placed for, where the order's programme has a row for each rack.

| Cure | Why not |
| --- | --- |
| Price each placing with the whole quote | It is a floor, and costs nothing. But a cheap model that fits nowhere would then lower every price on the front. |
| Order only the parts that were priced | The promise would hold, and no buyer would gain. The finalists' orders would only be dearer. |

Fix: If the best placing did without parts that would be cheaper there, the whole quote is priced again for the same racks, with a row of height and one of power for each kind of rack. Racks are of one kind if they hold switches with the same ports. A model that cannot stand beside its rack's lowest and coolest others is left out, so one that fits nowhere lowers no price. The order still starts from the parts that are known to fit.
Other wirings never reach that programme, so a plain quote on a roomy site still needs no solver.

Cost: Of 300 new rich quotes, 104 have unlike racks or switches. One price fell, by 0.8%, no order changed, and their pricing took no longer that could be measured. An old test had held the price of four sites to the dearer figure, though their orders were up to 4.3% below it.

Tests: `test_no_order_on_a_site_costs_less_than_its_price` and the three after it, in `tests/fabric/test_solver.py`.
