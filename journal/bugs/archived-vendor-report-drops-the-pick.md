# An archived campaign's report for a vendor left out the pick

Kind: broken promise. Status: open in part.

Found by the tester of the fix for [that report](vendor-report-drops-the-pick.md). A user had had the search's finalists re-checked. The report had them until the
campaign was archived, and then only the archive's file gave them.

Cause: A wiring's screen or bound says that the search found it, and an archived campaign was not asked for any.

Fix: The summary that archiving writes keeps the search's screens and bounds of all users' own wirings, and the report looks them up.
A first fix asked only for the screens of the front and the contenders.

A store that is too full for any write is archived by deleting alone, under its old summary. So an evaluation in an ended campaign now also copies the search's screen to a key of its own before it answers.
Sparing the batches that hold those screens was not built: fifty re-checks could keep most of a log, in the very store that needs the room.

Still open: 0.6.0 deleted these screens as it archived, so no server can show them. Showing every genome instead would send a vendor a user's own design.
A re-check under 0.6.0 made no copy either, and nor does one whose server dies between the result and the copy, unless it is sent again. A full store then still drops the screen. The report from the archive's file is whole.

Test: `tests/cli/test_vendors_report.py`, `test_every_source.py` and `tests/service/core/test_full_store.py`, which has an expected failure for a re-check with no copy.

Cost: Archiving reads the index and those results' batches, and keeps up to two more results for each such wiring. A user's evaluation makes up to two more look-ups, and one more commit for each wiring.
