# An archived campaign's report for a vendor left out the pick

Kind: broken promise. Status: open in part.

Found by the tester of the fix for [that report](vendor-report-drops-the-pick.md). A user had had the search's finalists re-checked. The report had them until the
campaign was archived, and then only the archive's file gave them.

Cause: A wiring's screen or bound says that the search found it, and an archived campaign was not asked for any.

Fix: It is asked for the screens that it keeps, which are its front and its contenders.

Still open: A wiring whose screen was dropped is left out, even if the user's re-check has put it on the shortlist. That needs a note from before the archiving,
which a full store does not take. The report from the archive's file is whole.

Test: `tests/cli/test_vendors_report.py`, and an expected failure in `tests/cli/test_every_source.py`.

Cost: Where users have had genomes scored, two more requests for the command.
