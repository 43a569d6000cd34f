# One team's short evaluations take every evaluator

Kind: broken promise. Status: fixed.

Found in tests of workers. Another team's campaign fell from 502 screens a second to 0.5.

Cause: Users' evaluations went before every queue, whatever their team had had.

Fix: Beside other teams they start only while they hold less than the team's share of evaluators, or while it has had
the least time.

A cap on evaluators alone gave the team 22% of the time, since its tasks also wait for claims. Adding the rule on time
changed nothing at first: a team with no running campaign did not count as present, so the other's time was all booked
as spare.

Test: `tests/service/core/test_setbacks.py`.

Cost: A team's evaluations leave evaluators idle while another team's running campaign has nothing to give.
