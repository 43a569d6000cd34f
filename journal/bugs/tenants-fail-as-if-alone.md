# In the screen, a tenant met a failure as if it were alone

Kind: wrong answer. Status: fixed.

With a switch down, the screen added to a tenant's step what the failure would add with no neighbours. But the neighbours' traffic must cross the remaining links too.
These are steps in seconds, without one of two spines that two tenants of 32 GPUs share:

| Tenants | Screen | Final |
| --- | --- | --- |
| A light job, beside one that always sends | 1.24 | 1.32 |
| Experts, beside a dense model | 0.36 | 0.51 |
| Experts, beside other experts | 0.35 | 0.50 |

Alone, those experts' screen is 11% too fast. So the search could think a thin fabric more resilient than it is.

Cause: What neighbours add is one constant, `added_s`, which the search for the worst switch and its bounds both rely on.

Fix: the likeliest switches are [screened again as outages](../one-failure.md), with the neighbours. On 35 random mixes the failed step is never under that of the screen's worst outage, where it had been up to 43% under.
Scaling `added_s` by the exposed time was the other idea. It was not built, as it can neither find a switch that carries only a neighbour nor spare one that the neighbours do not use.

Tests: `test_the_screen_s_failure_slows_a_tenant_s_neighbours_too` in `tests/simulate/test_tenants.py`, and the first in `tests/simulate/test_worst_switch.py`.

Cost: up to eight outages for each mix, in a screen that is not stopped at a bound.
