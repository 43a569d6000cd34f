# A worker that left kept the claims whose answers were under way

Kind: stall, with a wrong count. Status: fixed.

Found when a new field of the campaign changed the simulation's invented scores, and so its timing. A worker left in good order, yet three wirings waited 1.5 s for its claims to lapse, and the status called them `repeated`.

Cause: A job that ended released its claim only if the worker had heard that it was granted. The partition could have granted it already.

Fix: A job that is given up while it claims is always released, also when its lease is revoked. The partition ignores the release of a claim that another attempt holds.

Test: `test_a_worker_that_leaves_gives_back_a_claim_whose_answer_is_under_way` in `tests/service/core/test_leaving.py`.

Cost: One more message for each such job.
