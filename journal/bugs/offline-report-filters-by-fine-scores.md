# The offline report ranks by final scores, but filters and compares by fine ones

Kind: wrong answer. Status: open.

Found by the tester of pages. In the demo's report, typing the pick's own 3.881 s as the longest step gave another wiring. A row that showed +0.65% was a tie under Compare.

Cause: A page's marks have fine scores, while its pick and shortlist show final ones. With no service behind it, `report.html` picks again among the marks.

Not yet tried: giving each mark its final scores too, and choosing between the two rankings in the script as `deciding` does.

The test is `test_the_picks_own_final_step_does_not_filter_it_out` in `tests/report/test_report.py`, which is expected to fail.
