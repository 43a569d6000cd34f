# Redraws lose clicks and focus

Kind: broken promise. Status: fixed.

Found in tests of pages. "Open" was lost in 3 of 3 tries while a pick settled, and 6 of 100 clicks in the list of campaigns.

Cause: An answer redrew the table without waiting for a click under way, as a poll does. The lists of campaigns and tokens replaced every row at each change.

Fix: All three wait for the click, and the lists replace only the cells that have changed.

Tests: `test_a_click_outlasts_an_answer_that_comes_during_it` and `test_a_list_keeps_its_rows_and_their_focus` in `tests/service/web/test_redraws.py`. No cost.
