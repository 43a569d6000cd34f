# A workbook's formula had 14,093 characters, where Excel takes 8,192

Kind: a broken promise. Status: fixed.

A model acting as a tester of 0.8.0 exported 8,192 GPUs in four halls, with a cable that is sold by the metre and has three discounts. Excel itself was not run.

Cause: A part's discount named each of its rows, once for each threshold. The discount on the whole order likewise named each part's discount, so 384 discounted parts would have passed the limit too.

Fix: Both use ranges, so no formula grows with the order.

Test: `test_no_formula_grows_with_the_lengths_or_the_parts_that_have_discounts` in `tests/report/test_order.py`. Cost: none.
