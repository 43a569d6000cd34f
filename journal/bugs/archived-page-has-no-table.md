# An archived campaign's page had no table and no plot

Kind: crash. Status: fixed.

Found in tests of the fix for [the report's filters](offline-report-filters-by-fine-scores.md), which caused it. A campaign of 64 GPUs showed 15 rows, and none once it was archived.

Cause: Archiving keeps every final result, but only the fine ones that could be a pick. Marks were made from fine results, so a card of the shortlist had none, and the script now looked up each card's.

Fix: A finalist with no fine result is marked by its final scores.

Test: `test_a_pick_whose_fine_result_was_dropped_by_archiving_is_shown` in `tests/report/test_report.py`.

Cost: None.
