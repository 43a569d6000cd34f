# A kernel cache that cannot be written is not read either

Kind: broken promise. Status: fixed.

Found in tests of the new workers, in the code and by a test that refuses writes to the cache. Every start compiled every kernel.

Cause: numba's own folders, beside the source and in the user's home, came before the read-only cache. They were empty, and stayed so,
since saving needs a lock in the cache.

Fix: They are never used.

Test: `tests/kernels/test_jit.py`.

Cost: None.
