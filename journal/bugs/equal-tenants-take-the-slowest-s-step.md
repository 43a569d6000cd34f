# Equal tenants of a mix all got the slowest one's step

Kind: a wrong answer. Status: fixed.

Found by a model that tried the fixes of tenants, and 0.8.0 has it too. Two jobs with equal fields and different names ran side by side, one under a single leaf and one across thin uplinks. Both got 22.2 ms. If one's `vocab` differed by 1, they got 5.6 and 22.2 ms, and the mix 11.2. An outage of the second's leaf said that the first could not run.
It needed no odd wiring. Sixteen equal tenants on a plain fat tree of 16,384 GPUs were 2 to 5% too slow packed, and about 5% scattered, since each got the unluckiest one's hashes.

Cause: equal neighbours in a mix were simulated as one job with `copies`, whose slowest sets the step.

Fix: every member is a tenant of its own, and a repeated name is listed as `mix: chat (2)`. Only a stored mix whose members fit by sharing servers keeps its `copies`. Two more changes keep that accurate and affordable:

- The screen's rule for neighbours assumes that they drift apart, and equal ones keep step. It made them 6% too fast when scattered. So each load now meets its like in every equal tenant, at full size. On a wiring that treats them alike, packed and sprayed, that gives the step of `copies`.
- Equal tenants share the draws that a job on few servers gets, since their luck averages out in the mix. Without that, [sixteen small ones took 89 s](equal-tenants-share-servers.md) for a fine score.

| Scattered step of the sixteen, s | Screen | Fine | Final |
| --- | --- | --- | --- |
| As `copies` | 11.29 | 11.28 | |
| As tenants that drift apart in the screen | 10.09 | 10.48 | 10.78 |
| As tenants that keep step (kept) | 11.14 | 10.55 | 10.78 |

Not chosen: keeping one job and reading each member's step from its own copies. A transfer of the fine stage ends when all its copies have, so a slow member would still hold back the others' traffic. Merging only a tenant's equal neighbours has the same fault, in a milder form.

A wrong guess: that a sum of a tenant's own loads, such as its all-to-all beside its all-reduce, gains only what its first part does. That left two equal tenants 13% too fast. Those that keep step send the whole sum.

Tests: `test_two_equal_tenants_each_have_their_own_step` and the next, in `tests/simulate/test_together.py`.

Cost: equal tenants now cost what unlike ones do. For those sixteen a screen takes 0.09 s where it took 0.02, and a fine score 3.4 to 4.1 s where it took 0.2 to 0.5. A final one takes about 20 s. A tester measured 83 s for eight small ones on 256 GPUs, on a crowded machine, where 0.8.0 took 4 and the counted work says 7. A workload's own `copies` are unchanged, and none of the benchmark's ten campaigns has a mix.
