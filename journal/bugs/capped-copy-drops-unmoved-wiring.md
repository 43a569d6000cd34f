# A capped copy dropped a wiring that keeps the cap by moving fewer cables

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. The settled pick trained for 10% more.

Cause: Other moves or halls make a wiring's scores stale. A new quote then searches on, but a copy does not. With phases and no running costs, no copy was made at all.

Fix: Under a new cap, the worker that finds a bound or a screen stale screens it there and then. So the first phase ends only when every such wiring is saved, whatever breeder fails. Phases now call for a copy too. Queueing those screens in the breeder was rejected, since a successor would not know of them.

Test: `test_a_wiring_that_keeps_the_cap_by_moving_fewer_cables_is_weighed` in `tests/service/web/test_capped_orders.py`.

Cost: One screen for each such wiring. With phases and several layouts every bound is stale, so every bound within the cap is screened.
