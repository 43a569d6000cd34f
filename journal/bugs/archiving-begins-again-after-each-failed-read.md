# Archiving never ends on a store that fails one read in ten

Kind: stall. Status: fixed.

Found by the simulation, once questions scored more. Results that users add after a campaign's end lie in many small batches, and no archive of such a campaign succeeded in ten minutes.

Cause: Each request read those results from the start, and one failed read ended it.

A first fix had one request read on for as long as each try got further. Seed 197 then failed in the same way one step later, while weighing the contenders: 821 of 1,529 tries ended there.

Fix: A server keeps what an interrupted request had read and weighed, and the repeat goes on from that. Seed 197 then needed 57 tries.

Cost: A server keeps up to four such views.

Tests: `tests/service/core/test_archiving_resumes.py`, and the simulation.
