# A probe's order passes its place to the next twin

Kind: a wait. Status: fixed.

Found by a model that replayed team 07's log with its orders. For its last 32 s the campaign made one fine score a round.

Cause: Each family's best wiring is a probe, and asking again ends because it keeps that place once it is scored. But its order raised its cost, so a twin that was still at its floor became the family's best.

Fix: Probes are chosen as if re-checked wirings still had their prices.

Test: `test_a_probe_whose_order_is_dear_does_not_pass_its_place_to_the_next_twin` in `tests/report/test_picks_by_orders.py`.

Cost: None. That replay ends 8 s after its last screen, where it took 39 s.
