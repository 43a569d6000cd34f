# A bill that was set to leave prices out is downloaded with them

Kind: wrong answer. Status: fixed.

Found in tests of pages. Phase 1 and "Left out" were chosen, and then a budget was typed. The download had all phases and their prices.

Cause: The options lived only in the design's HTML, which is made again whenever the pick changes, even for a moment.

Fix: The panel keeps them, for whichever design is opened next. A reload still forgot them, so they are now remembered with the filters.

Test: `test_an_exports_options_outlast_the_reopening_of_its_wiring` in `tests/service/web/test_redraws.py`. No cost.
