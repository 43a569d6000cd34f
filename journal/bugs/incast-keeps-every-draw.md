# A large incast keeps the messages of 65 draws

Kind: memory. Status: fixed.

Found in tests of [the fine stage's further draws](lucky-draws-claim-no-error.md), before release. Two workloads, each of 508,000 messages to 32 GPUs, took an evaluator from 370 MB to 1,220. A campaign may have 16.

Cause: traffic with few receivers gets 32 draws of each placement, however many send, and every draw's plan was kept.

Fix: a workload keeps more than seven plans only within about 7 MB. That case now takes 420 MB. Fewer draws would have brought their luck back, since a few receivers' places decide the step.

Test: `test_many_draws_of_a_large_incast_are_not_all_kept`, in `tests/simulate/fine/test_final.py`.

Cost: such traffic is planned again for each wiring. That case's fine score takes 6.9 s in place of 2.0, and took 0.3 s with the few draws.
