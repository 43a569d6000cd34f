# A question never leaves a server that has no workers

Kind: broken promise. Status: fixed.

Found in tests of clients. With the workers cut off from the first server only, `export recommended` wrote a provisional pick each time.

Cause: An evaluation gets 503 there, but a question's stream has begun, so it ends with a `problem`. The client took any problem as final.

Fix: If scores are left, each other server gets two tries, and more while it makes progress. The first fix gave one, and the fix's tests showed that a pause of 6 s was then enough.

Test: `test_a_question_that_one_server_cannot_score_goes_to_the_others` in `tests/cli/test_failover.py`.

Cost: with no worker anywhere, the provisional answer comes after 5 s for each server.
