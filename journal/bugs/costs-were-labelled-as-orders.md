# A phase's cost was called its order, and a floor stood above the sum to pay

Kind: a wrong answer. Status: fixed.

Models acting as testers of 0.8.0 found both with `ownership`. The table of phases had a row "Order" of 861,036, where that phase's workbook said to pay 681,600. A workbook had "Proved floor on its cost", 1,682,794, above "To pay", 1,432,904.

Cause: Both figures count power, replacements and moves, and their labels or places said that a vendor is paid them.

Fix: The row is called "Cost", and a note says what it counts. The workbook adds "To pay" and the other costs up to a row "Cost", and the floor follows that.

Tests: `test_no_row_of_the_phases_calls_more_than_the_vendor_s_bill_an_order` and the first test in `tests/report/test_order.py`. Cost: the floor's row has moved to the end of `Summary`.
