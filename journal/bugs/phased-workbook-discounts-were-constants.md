# With phases, the workbook's discounts followed no edit

Kind: broken promise. Status: fixed.

Found in tests of orders. `Summary` had the constant `=-724480`, so "To pay" kept the old discount after a price was changed.

Cause: [the earlier fix](workbook-discounts-were-constants.md) left phases out, since one column of quantities cannot give each order's discounts.

Fix: each phase has a column, and its own discounts as formulas. `Quantity` stays a plain number, and a part's last phase takes what the others leave.
As the sum of the phases, it would have lost its formula to the first edit.

Test: `test_libreoffice_follows_an_edit_to_each_phases_discounts` in `tests/report/test_order.py`. It fails on 0.6.0. It strips the stored values, edits a price or a quantity, and has LibreOffice recalculate.
Without LibreOffice it is skipped, and `test_each_phase_has_its_quantities_and_its_discounts_as_formulas` still runs.

Cost: a phased workbook has more columns, after the old ones, and other labels for its discounts.
