# Workloads shared their final draws, and claimed too small an error

Kind: wrong answer. Status: fixed.

Found in tests of picks. With 1, 4 and 16 equal workloads the final step was the same to the bit, and its error was 0.79, 0.39 and 0.20%. So real ties were called differences.

Cause: [That of the fine stage](small-workloads-share-their-draws.md). Every workload was placed by the same draws, and their errors were added as independent ones.

Fix: Each further workload has draws of its own. Campaigns of one workload keep their scores. Packed jobs and failures already had their own seeds.
The screen's workloads also share draws, but it claims no error.

Test: `test_no_two_workloads_share_a_final_draw` in `tests/simulate/fine/test_final.py`.

Cost: Workloads no longer share a permutation of the servers, which is made again for each. With four workloads on 128 GPUs, `evaluate --stage final` took 9.0 s of processor time in place of 8.8, and 0.98 s of counted work in place of 0.89. It was not timed through `shortlist`.
