# An added line can raise a price, by another placing

Kind: wrong answer. Status: open.

Found by `python -m validation.quotes`, in four of 1,300 rich quotes. The worst is seed 900360: a NIC that is never bought raises the price from 653,573 to 727,479, which is 11%.

Cause: No line raises a price for one placing. But where switches differ in height or power, a wiring is placed for the models that its price has chosen, and then priced again. The added line changes which of two switches gets the tall model, so one switch stands a rack further away. That quote's limit on power binds, and its longer links then need far dearer parts to keep it.
The order is of the same placing, so it is right for those racks. A cheaper placing exists, and is not tried.

That seed is mended. The cheaper placing had been tried, and dropped because its price gave the low model to other switches than it was placed for, which is a tie in the programme. Such a price now stands if swapping the models of like switches would make it fit. Its order is then 654,326. On 236 other quotes with unlike racks or switches, no price changed.
Asking for the same number of each model did not mend it, since rounding gave the second price one more.

The kind remains, and no cure is known short of choosing racks in the programme.

Test: `test_no_added_line_raises_a_price_by_another_placing` in `tests/fabric/test_solver.py`, which is expected to fail.
