# The offline report ranked by final scores, but filtered and compared by fine ones

Kind: wrong answer. Status: fixed.

Found in tests of pages. In the demo's report, typing the pick's own 3.881 s as the longest step gave another wiring. A row that showed +0.65% was a tie under Compare.

Cause: A page's marks had fine scores, while its pick and shortlist show final ones. With no service behind it, `report.html` picks again among the marks.

Fix: A page, and each answer of the service, also has the finalists' marks by final scores. A filter judges a finalist by those, and they rank if the best wiring
that passes is a finalist. A comparison uses them when they rank and both wirings have them, and names its stage.

At first the page and the commands [could still pick differently](page-and-command-pick-differently.md).

Test: `test_the_picks_own_final_step_does_not_filter_it_out` and the next three of `tests/report/test_report.py`, in Chromium.

Cost: About 600 bytes a finalist in each page and answer.
