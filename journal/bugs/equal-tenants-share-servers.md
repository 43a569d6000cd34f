# Equal tenants of a mix straddled servers

Kind: a wrong answer. Status: fixed.

Found by a model acting as a tester of 0.8.0. Four jobs of 64 GPUs on four racks of 72 need no fabric. As a mix they were 6% slower than one alone on a full fat tree, and 89% on a thin one. A search recommended 1.07M of fabric where 0.78M was faster.

Cause: equal neighbours in the list became one job with `copies`, which take consecutive ranks. Only their sum was rounded up to whole servers.

Fix: each member's ranks begin a server, packed and with hosts out of use. At first they stayed one job with `copies`, but each is now [a tenant of its own](equal-tenants-take-the-slowest-s-step.md).
An earlier fix made each a tenant of its own unless it filled its servers. That was right, but sixteen tenants on 128 racks then took 2.2 s for a screen and 89 s for a fine score, where 0.8.0 took 0.016 and 0.6 s.
A new mix that has no room for whole servers is refused. A stored one that 0.8.0 accepted keeps its copies side by side, so that it still opens and runs.

Tests: `test_equal_tenants_are_placed_as_unequal_ones_are` and the next, in `tests/simulate/test_together.py`.

Cost: none that could be measured.
