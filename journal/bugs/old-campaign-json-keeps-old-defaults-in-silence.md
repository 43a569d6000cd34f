# An old run's campaign.json keeps the old defaults in silence

Kind: wrong answer. Status: fixed.

Old scores come with the advice to start a new campaign from them. Whoever gave the old folder's `campaign.json` as the new campaign got today's simulator, and so
no warning, but still no host out of use and freely paired ports. The pick was then said to be as fast in its worst placement as when packed.

Cause: A stored campaign keeps its meaning, as it must, and nothing said what that was.

Fix: `check` and every recommendation name those two assumptions, whether they were stated or stored.

Test: `tests/report/test_outdated.py`.
