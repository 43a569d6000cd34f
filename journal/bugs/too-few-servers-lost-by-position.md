# A switch that loses servers anyway can lose more by position

Kind: wrong answer. Status: fixed.

Where a failure both cut some GPUs off and left others with only ports of unlike positions, the others were not counted, so resilience was too high.
Small random wirings showed it. None of 3,400 wirings of two searches had such a switch.

Cause: Only switches that lost no server were tried by position, and the naive twin had the same rule.

Fix: Every suspect is tried, with both kinds of parting in one count. Doing that without limit failed: on a grid of leaves under one spine, each
GPU is a set of its own, and 4,096 GPUs took 8.7 s. So a switch that loses servers anyway keeps its count beyond 64 sets, as docs/screen.md says.

Test: `test_servers_are_lost_where_only_ports_of_unlike_positions_are_left` in `tests/fabric/test_positions.py`.
