# Unused summaries stay until their campaign is archived

Kind: broken promise. Status: open.

Found by the project's own journal. It is what [the fix for leaked summaries](leaked-summaries-stay.md) left. It costs only space.

- A summary that 0.3.0 leaked stays until its campaign is archived. A server of 0.3.0 keeps no draft record, so a paused one may be about to adopt it.
- After a crash or a race, a campaign may keep one unused summary of today's release until its next summary is begun.

One that 0.3.0 wrote only in part used to stay until its campaign was deleted. Archiving now frees every blob that lacks its first part, since no result of that campaign can name it any more.
The simulation showed that an upload under way could then write a deleted part again, so a cable list's parts are now guarded on the control record. That costs a read for each long list.

Deleting a summary that is then adopted would damage the campaign. Raising the control record's version in the same commit would stop an adoption that is under way, but not its repeat.
Release 0.3.0 writes parts with no guard but the campaign's existence, and takes a blob for whole if it has its first part. So a paused server could put that part back,
and then archive the campaign under a summary that lacks the rest. That trades space for a loss, so it was not built.

Waiting until no server of 0.3.0 is seen would not do either, since a paused one is not seen. Only a run's folder is sure to have none, by its lock.
There a deletion would not make the file smaller, so that case was not built.

Tests: `tests/service/core/test_full_store.py` has one for the first, expected to fail, and one for the blob in part. That one had been failing only because its own commit was too large.
The simulation's `no_leaks` allows the second, and no more.
