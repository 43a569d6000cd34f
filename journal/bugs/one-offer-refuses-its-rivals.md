# One offer that could not meet a limit had the whole campaign refused

Kind: false refusal. Status: fixed.

Found in tests of bills, with `survive_any_switch` in `examples/offers.yaml`. One offer's NICs have a single port.

Cause: Every offer's problems of feasibility were the campaign's.

Fix: A limit refuses the campaign only if no offer can be built. `check` says why an offer cannot win. Parts that cannot work together are still a mistake in the file.

Test: `test_an_offer_that_misses_a_limit_refuses_no_rival` in `tests/report/test_cuts.py`.

Cost: The offer is searched until it runs dry. A run of 40 evaluations on 64 GPUs with one such offer took 90 s of CPU.
