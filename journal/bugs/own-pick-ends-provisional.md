# Under default settings, a campaign could end with its own pick unsettled

Kind: broken promise. Status: fixed.

Found in [whole runs](../whole-budgets.md). All three seeds of `6k-deep-pipeline` ended with "a limit ended the re-checks", though no user had set one. Their fronts met the aims, but they said `moving`, and their picks were provisional.
They left 17,600 to 19,100 challengers. Two seeds of team 03 reached the same limit, with 2,700 and 3,500 left.

Cause: a campaign's own question had a later request's limit of 6,000 fine scores, however cheap they were. In the first seed, 5,300 wirings screen within 0.5% of the best's training cost, or below it.
And one of 8,800 re-checked wirings shed 44% of its delay, where 99% shed under 3%. That makes nearly every wiring within 6% a likely challenger.

Not built: ignoring so rare an error. That very wiring screened 6% behind the pick and came within 0.2% of it, so another like it could win.

Fix: a campaign's own question goes on for 10,000 s of counted work, where that allows more than a request's limit. `max_minutes` and `max_core_hours` still end it early.
A fourth seed was extended until it settled, after 23,160 re-checks. Its pick had no regret against all four seeds' wirings.

Test: the last two in `tests/service/core/test_own_question.py`.

Cost: that seed took 4,400 core-seconds in all, where the others took 2,500. Its pick was the same as after 2,792 re-checks, so the cost bought only the assurance. Team 03 was not run again.
