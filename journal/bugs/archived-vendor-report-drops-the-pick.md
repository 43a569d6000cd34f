# An archived campaign's report for a vendor left out the pick

Kind: broken promise. Status: fixed, but for what 0.6.0 has already deleted.

Found in tests of the fix for [that report](vendor-report-drops-the-pick.md). A user had had the search's finalists re-checked. The report had them until the
campaign was archived, and then only the archive's file gave them.

Cause: A wiring's screen or bound says that the search found it, and an archived campaign was not asked for any.

Fix: The summary that archiving writes keeps the search's screens and bounds of all users' own wirings, and the report looks them up.
A first fix asked only for the screens of the front and the contenders.

A store that is too full for any write is archived by deleting alone, under its old summary. So an evaluation in an ended campaign now also copies the search's screen to a key of its own before it answers.
Sparing every batch that holds such a screen was not built: fifty re-checks could keep most of a log, in the very store that needs the room.

A re-check under 0.6.0 made no copy, and nor does one whose server dies between the result and the copy. For those alone, a full store now spares the screen's batch, and a look-up reads what was spared.
Copying before the re-check would not do, since only the worker learns a cable list's key. Refusing to archive would keep the whole log.

No fix exists for a campaign that 0.6.0 archived. It deleted these screens, and nothing else in the store says who found a wiring first. Showing every genome instead would send a vendor a user's own design.
The report from the archive's file is whole, and the manual says so.

Test: `tests/cli/test_vendors_report.py`, `test_every_source.py` and `tests/service/core/test_full_store.py`.

Cost: Archiving reads the index and those results' batches, and keeps up to two more results for each such wiring. A user's evaluation makes up to two more look-ups, and one more commit for each wiring.
