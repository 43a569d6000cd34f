# Equal tenants of a mix all get the slowest one's step

Kind: a wrong answer. Status: open.

Found by a model that tried the fixes of tenants, and 0.8.0 has it too. Two jobs with equal fields and different names run side by side, one under a single leaf and one across thin uplinks. Both get 22.2 ms. If one's `vocab` differs by 1, they get 5.6 and 22.2 ms, and the mix 11.2. An outage of the second's leaf says that the first cannot run.

Cause: equal neighbours in a mix are simulated as one job with `copies`, whose slowest sets the step.

Tried: [making each a tenant of its own](equal-tenants-share-servers.md) is right, but sixteen then took over a hundred times the work. Left to try: keep the one job, and read each member's step and cut-off GPUs from its own copies.

Test: the last of `tests/simulate/test_together.py` is expected to fail.
