# Unused summaries stay until their campaign is archived, and some until it is deleted

Kind: broken promise. Status: open.

Found by the project's own journal. It is what [the fix for leaked summaries](leaked-summaries-stay.md) left. It costs only space.

- A summary that 0.3.0 leaked stays until its campaign is archived. A server of 0.3.0 keeps no draft record, so a paused one may be about to adopt it.
- One that 0.3.0 wrote only in part stays until its campaign is deleted. Its first part is missing, so nothing tells it from a cable list that is being stored.
- After a crash or a race, a campaign may keep one unused summary of today's release until its next summary is begun.

No fix was tried for the rest. Deleting a summary that is then adopted would damage the campaign.

Tests: `tests/service/core/test_full_store.py` has one for each of the first two, expected to fail. The simulation's `no_leaks` allows the third, and no more.
