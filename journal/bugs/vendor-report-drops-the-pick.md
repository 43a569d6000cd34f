# The report for a vendor left out searched wirings that a user had had re-checked

Kind: broken promise. Status: fixed.

Found in tests of clients. After a cancelled search's finalists were posted as `fine` evaluations, `report --no-prices` lacked all five shortlisted wirings.

Cause: It left out each result whose `source` was a user. That tells who asked for this stage's score, and not where the wiring came from.

Fix: A wiring is kept if its bound or screen is the search's. An [archived campaign](archived-vendor-report-drops-the-pick.md) keeps only some of those.

Test: `tests/cli/test_vendors_report.py`.

Cost: Where users have had genomes scored, the command reads the screens and bounds, and the server looks each up.
