# In the screen, a tenant meets a failure as if it were alone

Kind: wrong answer. Status: open.

With a switch down, the screen adds to a tenant's step what the failure would add with no neighbours. But the neighbours' traffic must cross the remaining links too.
These are steps in seconds, without one of two spines that two tenants of 32 GPUs share:

| Tenants | Screen | Final |
| --- | --- | --- |
| A light job, beside one that always sends | 1.24 | 1.32 |
| Experts, beside a dense model | 0.36 | 0.51 |
| Experts, beside other experts | 0.35 | 0.50 |

Alone, those experts' screen is 11% too fast. So the search may think a thin fabric more resilient than it is. Fine and final scores have the neighbours, and picks go by those.

Cause: What neighbours add is one constant, `added_s`, which the search for the worst switch and its bounds both rely on.

To try: scale it by the failed step's exposed time over the healthy one's. By hand that gives 1.32, and 0.45 for the last row. It would overcharge a failure of links that the neighbours do not use.

Test: `test_the_screen_s_failure_slows_a_tenant_s_neighbours_too` in `tests/simulate/test_tenants.py`, which is expected to fail.
