# No worker starts where no kernel cache can be written

Kind: crash. Status: fixed.

No worker and no `run` starts if the kernel cache, the installation and the home folder are all read-only, even when
the cache holds every kernel. That is a container with a read-only root, or a user whose home cannot be written.

Found in tests of the operator's tools, on read-only mounts. The worker exits with "This machine failed its proof of known
scores: RuntimeError: cannot cache function 'hop_sums': no locator available", which does not name the cache's folder or
`FABRICSEARCH_CACHE`. `run` adds "Run again to resume", and `cluster up` exits 0 and counts the evaluators. A node is not affected.

The cause is `_compile` in `fabric/jit.py`. numba's locators accept only a folder in which they can make a file, and
`_Cache` raises if none does.

The test is in `tests/cli/test_operator_faults.py`.

The fix adds a last locator that only reads. Kernels that it lacks are compiled at each start.
