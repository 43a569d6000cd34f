# Archiving never ends on a store that fails one read in ten

Kind: stall. Status: fixed.

Found by the simulation, once questions scored more. Results that users add after a campaign's end lie in many small batches, and no archive of such a campaign succeeded in ten minutes.

Cause: Each request read those results from the start, and one failed read ended it.

Fix: A request reads on from where it was, as long as each try gets further.

Cost: During an outage the refusal can come one read later.

Test: Seeds 9 and 131 of `tests/service/simulation/test_simulation.py`.
