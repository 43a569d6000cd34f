# `warm` succeeded though it had saved no kernel

Kind: misleading status. Status: fixed.

Noted in testing. It shows if the cache's folder can be written but its files cannot, as on a full disk.

Cause: A kernel that cannot be saved is used all the same, which is right for every other command.

Fix: After compiling, `warm` loads every kernel from the cache with compiling forbidden, and exits with 1 if one is missing.

Test: `test_warm_fails_if_its_kernels_cannot_be_saved` in `tests/cli/test_batch_machines.py`, with one kernel.

Cost: Kernels for processors that this machine cannot run are now loaded too.
