# Files without prices told a vendor the buyer's cap

Kind: security. Status: fixed.

Found by a model acting as a tester of 0.8.0. The workbook, the GraphML and the report for a vendor were titled "trial: an order of at most 392,600".

Cause: The copy's input had the cap in its name, and a future's had its file's name.

Fix: The input keeps the campaign's name, and only the status has the label. The cap is taken out of the names that 0.8.0 stored.

Test: `test_no_file_without_prices_holds_money_or_is_empty` in `tests/service/web/test_families.py`, and one for old names in `tests/service/web/test_capped_orders.py`.
