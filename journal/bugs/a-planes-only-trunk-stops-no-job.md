# The year's stops leave out a plane's only trunk, for jobs with no failover

Kind: a wrong answer. Status: open.

A model acting as a tester of 0.8.0 found this by reading. If a leaf has one uplink and its GPUs have another port, that link is no lifeline. But a job with no failover stops without it, as [an outage](parted-plane-needs-no-restart.md) now says.

Such a job is already counted as stopping for every GPU's link and every switch. So the stops are too few by at most one link a switch, beside all the links to GPUs.

Cause: a result's `lifelines` count the fatal links for jobs that fail over. They may not depend on `failures`, since a new quote keeps results under other rates and settings.

To do: save a second count, of all the bridges between leaves, in results and in their phases. It was not tried.

Test: `test_the_year_s_stops_count_each_trunk_whose_outage_takes_a_restart` in `tests/simulate/test_one_failure.py`, which is expected to fail.
