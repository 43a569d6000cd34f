# Under `spray`, a score's failed switch and its outage weigh trunks differently

Kind: a wrong answer. Status: fixed in fine and final scores.

The model that gave outages the scores' rules found this in a sweep of 300 irregular wirings. In one, whose GPUs forward, a leaf costs 49% by the final score and 29% by `--down` at the same stage.

Cause: sprayed traffic weighs each link against its node's widest trunk. Scores keep the widest trunks of the whole wiring when a switch fails, while an outage and a cable list find them again. They differ only if the dead switch had some node's one widest trunk.

Fix: those stages now [spray by the loads](../spraying-by-the-loads.md), so the first weights hardly matter to them. The two figures now agree within 2%.
The screen still keeps the widest trunks while it looks for the worst switch. It reroutes only the traffic that meets the dead switch, and would have to reroute all that passes its neighbours too. That was not tried.

Test: `test_a_sprayed_failure_is_its_outage_where_it_takes_a_widest_trunk` in `tests/simulate/test_worst_switch.py`.
