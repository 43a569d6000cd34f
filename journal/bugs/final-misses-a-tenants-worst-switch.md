# The final stage never failed the switch that drives a neighbour onto a tenant's links

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. A tenant's worst switch cost it 2.5% by its final score. `--down` of a leaf that carries only its neighbour cost it 86%.

Cause: suspects were told apart by the tenant's own paces. All the switches that leave those alone were one set, of which one was failed. The fine stage and the search for the worst pair chose in the same way.

Fix: the whole mix's traffic is one more load, with a lane for each tenant. The switches that raise a tenant's lane are its suspects too, in all three stages and among pairs. [The design](../one-failure.md) has the options.
On 35 random mixes the final step is now at most 1.1% under that of failing every switch. The score was up to 28% under the worst outage.

Tests: `test_a_switch_that_carries_only_a_neighbour_can_be_a_tenant_s_worst` and `test_the_final_worst_switch_is_the_worst_final_outage` in `tests/simulate/test_worst_switch.py`.

Cost: see [the figures](../one-failure.md#the-cost).
