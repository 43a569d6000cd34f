# A phase refuses plain traffic with advice on `pp` and `ep`

Kind: wrong message. Status: fixed.

Found by the tester of files. `from: 100, to: 101` shrinks to one GPU in a phase of half the size, and the refusal named fields that plain traffic does not have.

Cause: One sentence served both kinds of workload.

Fix: It says that the two sets shrink to the same GPUs.

Test: `test_traffic_that_a_phase_cannot_keep_apart_is_refused_in_its_own_terms` in `tests/campaign/test_variants.py`.

Cost: None.
