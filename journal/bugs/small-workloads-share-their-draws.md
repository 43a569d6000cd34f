# Small workloads share their draws, and claim too small an error

Kind: wrong answer. Status: fixed.

Found in tests of [the fine stage's further draws](lucky-draws-claim-no-error.md), before release. With eight like workloads, 16 fine scores missed the true step by 2.1 of their errors, as a root mean square, and by up to 4.4.

Cause: workloads' draws still began three apart, when each could have 32. Their luck was then nearly the same, but their errors were added as independent ones.

Fix: each workload's draws begin where the last one's end. Those misses are now 1.0 and 1.8. Campaigns of only large jobs keep their draws.

Test: `test_like_workloads_claim_no_smaller_error_than_their_draws_give`, in `tests/simulate/fine/test_final.py`.

Cost: none.
