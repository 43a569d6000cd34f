# The year's stops left out a plane's only trunk, for jobs with no failover

Kind: a wrong answer. Status: fixed.

A model acting as a tester of 0.8.0 found this by reading. If a leaf has one uplink and its GPUs have another port, that link is no lifeline. But a job with no failover stops without it, as [an outage](parted-plane-needs-no-restart.md) says.

Such a job was already counted as stopping for every GPU's link and every switch. So the stops were too few by at most one link a switch, beside all the links to GPUs.

Cause: a result's `lifelines` count the fatal links for jobs that fail over. They may not depend on `failures`, since a new quote keeps results under other rates and settings.

Fix: a result and each of its phases also count their `bridges`, the links between switches that are the only way between two leaves. A job with no failover stops for each. Results of 0.8.0 have no such count, and keep their figures.

Tests: `test_the_year_s_stops_count_each_trunk_whose_outage_takes_a_restart` in `tests/simulate/test_one_failure.py`, and the last of `tests/fabric/test_lifelines.py`, which takes each link away in turn.

Cost: one more field in each result, and one pass over the switches. The search that finds single points of failure already has the tree that it needs.
