# A limit of scores could end a campaign without its first challengers or its finalists

Kind: broken promise. Status: fixed. It was never released.

Found by a second reading, which held the wording of `settled` against 0.6.0's. That release was `done` only once its pick's challengers and finalists were saved.
The new wording also let the status count them as beyond a limit. Tests with small limits showed it, and no whole run did.

Cause: The [limit of scores](../scouts.md) was meant for scouts and likely challengers, which can be thousands. It cut every plan, though, and it counts all that was asked for from 90% of the budget on.
So it could be used up before a late find needed its re-check or its final score.

Fix: A plan says which of its wirings are owed: the first challengers, their bounds and the finalists. A campaign's own question scores those whatever its limit.
A later question's request is limited as before, since a filter can have one wiring after another replaced, and asking again carries on.

Test: `test_no_limit_spares_a_campaign_its_first_challengers_or_finalists` in `tests/service/core/test_own_question.py`.
The test of a request's limit had relied on a campaign that ended without its finalists. It now takes them away by other means, and asserts the same of the request.

Cost: None below the limit. At it, a campaign makes the scores that 0.6.0 would have made. That was not timed.
