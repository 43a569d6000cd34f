# A measured run keeps the planned job's defaults

Kind: wrong answer. Status: fixed.

Found in tests of files. A run with `virtual_stages: 4`, of a job planned without them, fitted 496.5 TFLOP/s where 450 is right.

Cause: The run was a copy of the workload after `pp_overlap` had had its default. It likewise kept a `host_gbps` that followed the NICs on offer, so a quote of 200G NICs capped a measured fabric of 400G.

Fix: The run is [the stated workload, edited](../stated-and-derived.md). A cable list's own links decide its host link, and where PCIe may have limited them the campaign must state it.

Tests: `test_a_run_has_the_defaults_of_its_own_stages` and `test_the_nics_on_offer_do_not_cap_those_that_were_measured` in `tests/calibration/test_as_measured.py`.

Cost: None.
