# A price changed in the workbook gave a wrong amount to pay

Kind: wrong answer. Status: fixed.

The manual says that a price can be changed in the order's workbook. Its totals were formulas, but each discount was a constant. "To pay" then kept the old discount, even below its threshold.

Fix: each discount is a formula over its whole schedule, and has a row even if the order does not reach it yet.

Test: `test_discounts_follow_a_price_that_is_changed_in_the_workbook` in `tests/report/test_order.py` recalculates an edited workbook, and compares it with the bill at that price.
