# A settled pick turned provisional when its campaign was archived

Kind: misleading status. Status: fixed.

Known from [an earlier fix](pick-called-settled-after-a-proposal.md). If a campaign had taken results or names after its end, the service called its pick
provisional once it was archived, while the archive's file called it settled. `GET …/question` never said `settled` for an archived campaign.

Cause: A standing is worked out from every screen and bound, and archiving drops those.

Fix: The standing of the campaign's own question is noted under `d/ID/s`, with the position and the proposals that it weighed. That is done
before archiving, and also after settling a question, since a full store takes no note. An archived campaign answers from the note if it is still current.
Other questions stay provisional there: they would need the screens, which are what archiving frees. So does a campaign that 0.6.0 archived, or one
that grew after the last settling and was then archived in a full store.

Test: `tests/cli/test_every_source.py`.

Cost: `archive` has the server read the log once more. Settling a question that scores something works out one more plan.
