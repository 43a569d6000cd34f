# An added line can raise a price, by another placing

Kind: wrong answer. Status: both kept cases are fixed, and others may remain.

Found by `python -m validation.quotes`, in four of 1,300 rich quotes. The worst is seed 900360: a NIC that is never bought raises the price from 653,573 to 727,479, which is 11%.

Cause: No line raises a price for one placing. But where switches differ in height or power, a wiring is placed for the models that its price has chosen, and then priced again. The added line changes which of two switches gets the tall model, so one switch stands a rack further away. That quote's limit on power binds, and its longer links then need far dearer parts to keep it.
The order is of the same placing, so it is right for those racks. A cheaper placing exists, and is not tried.

That seed is mended. The cheaper placing had been tried, and dropped because its price gave the low model to other switches than it was placed for, which is a tie in the programme. Such a price now stands if swapping the models of like switches would make it fit. Its order is then 654,326. On 236 other quotes with unlike racks or switches, no price changed.
Asking for the same number of each model did not mend it, since rounding gave the second price one more.

The next case, seed 930549, was blamed on racks too, but its floor is uniform. The added line changed which switches the rounded price gave which model. By that rounding the twins lacked cages for their moves, so the moves were dropped, and the price rose by 0.4%. That count was no guide: it gave a switch 22 cages of its 16 even with no move.
Only a plain quote's parts, which are exact, may now veto moves. For any other, the order keeps the twins within their cages.

| Rich seed | Order with the veto | Without it |
| --- | --- | --- |
| 930549 | 806,795 | 792,521 |
| 931554 | 1,833,616 | 1,823,239 |
| 950141, the only new one that changed before a run from 950000 was stopped after five minutes | 1,674,797 | 1,655,950 |

The risk is a wiring whose moves no order can house. None of these three, and none in `tests/fabric/test_growth.py`, was one.

Racks are still chosen outside the programme, so a line may yet raise a price by changing them. The seeds of the other five cases among [2,000 quotes](../two-thousand-quotes.md) were not kept, so no failing case is at hand.

Test: `test_no_added_line_raises_a_price_by_another_placing` in `tests/fabric/test_solver.py`.
