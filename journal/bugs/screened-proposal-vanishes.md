# A proposal with only screen scores is in no shortlist or report

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. A vendor's list that was 27% cheaper than the pick appeared nowhere.

Cause: Only the shown stage's proposals were listed. Fix: It gets a verdict by screen scores, and the recommendation names it if
those would make it the pick. It is not re-checked unasked.

The test is in `tests/report/test_verdicts.py`. Cost: The screen's front is fetched if a campaign has proposals.
