# A page and a command gave two provisional picks for one question

Kind: wrong answer. Status: fixed.

Found in tests of the fix for [the report's filters](offline-report-filters-by-fine-scores.md). Under 200 random filters each, `report.html` and its own folder's saved scores gave different picks 4 times for `256.yaml` with ECMP,
and 8 times for `offers.yaml`. Two campaigns of 64 GPUs had no such case.

Cause: The commands went back to fine scores unless half of the filtered shortlist, and each offer's best, were finalists. So they could pick a finalist that final scores had already beaten, and a filter that the pick passed could change it.
The page asked only about the leader, but took the unfiltered pick for that, and lacked other questions' finalists.

Fix: One order, `pick_order`, holds every wiring with its most precise scores, and the first to pass is the pick. The page's marks come in that order, so its script needs none of the shortlist's rules.
A settled pick is the same as before. Fine scores still give a provisional shortlist where they give that pick.

Putting the pick at the head of the fine ranking was weighed too. Its table, the offers' cuts and its firmness would then each have named another winner.

Test: `test_the_page_and_the_commands_pick_alike_and_keep_a_pick_that_passes` in `tests/report/test_report.py`, in Chromium. The 400 filters now all agree.

Cost: Where final scores overrule fine ones, a provisional shortlist and its offers' bests come from the finalists alone. A page has a few more marks, and `report.html` studies those wirings too.
