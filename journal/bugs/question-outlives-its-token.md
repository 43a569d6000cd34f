# A question starts new scores after its token is revoked

Kind: broken promise. Status: fixed.

Found in tests of clients. With a worker paused, a question's token was revoked. Four fine results were saved afterwards, and then a new round of
four final ones.

Cause: `ForCallers` adds the token's guard to each commit, but was put around the store separately for the routes and for `Campaigns`.
`UserEvaluations` had the bare store, so the note that precedes each score landed unguarded.

Fix: A server's store is wrapped where the server is put together, so none of its parts has the bare one. A question ends with that refusal as its `problem`.

Tests: `tests/service/core/test_revoked_callers.py`.

Cost: one more guard in the commit that precedes a user's score.
