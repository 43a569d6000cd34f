# An order had too few shuffles to be cabled, and straight trunks were billed as shuffles

Kind: wrong answer. Status: fixed.

Found by buying 16,416 GPUs as a new user would. The recommended order had 3,078 four-by-four shuffles, so 12,312 legs for its GPUs. A two-by-four part was refused.
Two links between the same two cages were billed as half a shuffle, or refused if the quote had none.

Cause: the count added both sides' connectors and divided by all the legs. That is too few when one side lights only some of its lanes. A fibre's `ends` had to equal both connectors' widths, and nothing checked that links meet.

Fix: [the programme](../orders-by-a-solver.md) counts a shuffle by the side that needs more, with any `ends`, and a plain fibre carries all that both its connectors can. `laying/bundles.py` puts every link in an assembly and on a leg.
That wiring now gets 4,083 four-by-four and 55 two-by-two shuffles, within 0.07% of its floor.

Tests: `test_a_gpu_that_uses_half_of_its_optic_still_takes_a_whole_leg` and `test_links_between_the_same_two_cages_share_a_straight_fibre` in `tests/fabric/test_solver.py`.

Cost: some wirings that had a bill are now dearer or refused. The full `zcube` of `benchmarks/16k-parts.yaml` is one, as no two of its GPUs have the same two leaves.
