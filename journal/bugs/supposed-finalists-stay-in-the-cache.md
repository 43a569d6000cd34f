# A planner ranks its finalists without their dead links

Kind: a wrong answer. Status: fixed.

Found by a model, while [holding picks against brute force](../picks-by-brute-force.md#harmless-links). The planner's best finalist trained for 1.2% more than the one that a reader of the same log picked.

Cause: To look ahead, a planner supposes final scores for wirings that have none. Their lost time, by the assumed shares, was cached under the wiring's key and the stage `final`. The real result then got the supposed one's figure.
So a campaign's own question could end with other finalists than a reader would ask for, and its handicap for harmful links did nothing. Likewise, a re-check kept its price's lost time after its order had changed the optics.

Fix: The cache also goes by the simulated links, and by whether the result has its order.

Test: `test_a_planner_that_has_looked_ahead_ranks_finalists_as_a_reader_does` in `tests/report/test_lucky_finalist.py`. Cost: none.
