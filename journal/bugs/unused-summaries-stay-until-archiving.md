# Unused summaries stayed until their campaign was archived

Kind: broken promise. Status: fixed.

Found by the project's own journal. It is what [the fix for leaked summaries](leaked-summaries-stay.md) left. It cost only space.

Cause: a server of 0.3.0 keeps no draft record, so a paused one might have been about to adopt a summary that looked leaked. Deleting that would have damaged the campaign.
Raising the control record's version in the same commit would have stopped an adoption under way, but not its repeat. Waiting until no such server is seen would not do either, since a paused one is not seen.

Fix: [one release runs at a time](../one-release-at-a-time.md), so no such server is left. A migration deletes each summary that neither the control record, the checkpoint nor the draft record names.
The commit is guarded on those three, since a new summary can have the same hash as a leaked one.

After a crash or a race, a campaign may still keep one unused summary until its next is begun. The draft record names that one, so it is no leak.
A blob that lacks its first part goes only with archiving, since until then it may be a cable list on its way in.

Tests: `tests/service/core/test_full_store.py`. The simulation leaks a summary before each upgrade.
