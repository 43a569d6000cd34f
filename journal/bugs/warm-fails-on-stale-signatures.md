# `warm` fails, and blames the cache's folder

Kind: broken promise. Status: fixed. It was in no release.

Found in tests of the fixes to scores. `fabricsearch warm` exited with 1 and "Some kernels were not saved", on a sound disk.

Cause: Two kernels' arguments had changed, and the list of signatures had not. Their listed types no longer compiled, and so were never in the cache.
The replay's clock was also an unaligned record, which the list cannot state, so a new list would have named a kernel that no score calls.

Fix: The clock is aligned, and the list is written again.

Tests: `test_after_warm_no_processor_of_the_pool_compiles_and_all_pass_the_proof` in `tests/cli/test_batch_machines.py`, and `test_a_type_survives_the_round_trip` in `tests/service/pool/test_signatures.py`.

Cost: None.
