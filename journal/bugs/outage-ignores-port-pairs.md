# An outage cut no GPU off where ports that pair by position had no pair left

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. With two leaves a rack, losing the first of one rack and the second of another cut "no GPU" off. On a ring of leaves, the scores said that one leaf cuts 16 GPUs off, and `--down` of it said none.

Cause: outages looked only at islands. The scores have a second rule for ports that pair by position, which they lacked. The search for the worst pair had neither.

Fix: two GPUs that had all their ports are parted unless some position joins them. The search for pairs groups the second leaves by the positions that they leave, and counts one of each group.

A sweep of 300 irregular wirings then showed a second difference. Outages kept the larger sets of like GPUs, and in two wirings lost more servers than the scores, once 20 GPUs for 6. They now use the scores' search for the least loss.

Tests: the first five in `tests/simulate/test_one_failure.py`. They hold every switch's outage against the scores, and the worst pair against all pairs, on random wirings.

Cost: a table of every GPU's ports for each outage.
