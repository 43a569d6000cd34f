# A filter of `35.000` is read as 35

Kind: broken promise. Status: fixed.

Found in tests of advice. `--max-watts 35.000` answered that nothing passes, though the manual says that it is refused.

Cause: Only a GPU's price was tested for that form. Fix: Every figure that may be in thousands is, unless it has a multiple such as `k`. The pages do the same.

Tests: `test_nor_is_a_filter_with_two_readings_answered` in `tests/cli/test_typed_amounts.py`, and a case of
`test_a_filter_that_cannot_be_read_leaves_no_pick` in `tests/report/test_report.py`.

Cost: in a campaign that is priced in millions, a cost of 1.234 is shown as `1.2340`, so that it can still be typed as shown.
