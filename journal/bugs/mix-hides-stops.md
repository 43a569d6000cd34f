# A mix of n unlike tenants showed one n-th of the year's stops

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. Four tenants filled 64 GPUs whose only links fail 0.5 times a year. The recommendation said 8 stops a year, where four equal tenants gave 32.

Cause: a tenant has its share of the mix's weight, and that was multiplied by its share of the GPUs. That is right for the time that a job loses, but for the counts it treats the other tenants as spares.

Fix: the counts of stops and slowdowns give each tenant the whole mix's weight. The time lost, and so every pick, is unchanged.

Test: `test_the_year_s_stops_count_every_tenant` in `tests/simulate/test_together.py`. It costs nothing.
