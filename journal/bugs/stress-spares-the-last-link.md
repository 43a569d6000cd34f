# The stress test never takes a GPU's only link

Kind: wrong answer. Status: fixed.

Found in tests of scores and advice. With 5% of links down it said `same`, for a wiring that any lost link stops.

Cause: Each GPU's last link was put back, unsaid. Fix: Draws spare nothing, and stop the job by the rule that the downtime uses.
Further rows draw only links between switches.

The test is in `tests/report/test_findings.py`. Cost: Up to six more screens in a study.
