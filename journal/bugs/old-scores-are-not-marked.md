# Scores that are known to be wrong are shown with no warning

Kind: wrong answer. Status: fixed.

Found in the project's own journal and documents. Campaigns of 0.3.0 showed step times, bills and `settled` with only the
simulator's name.

Cause: Nothing compared that name with the current one. Fix: Commands, reports, pages and exports warn, and the recommendation
drops the search's verdict. The scores stay as saved.

The test is in `tests/cli/test_names.py` and `tests/report/test_verdicts.py`. Cost: `status` of an ended campaign also fetches its
front.
