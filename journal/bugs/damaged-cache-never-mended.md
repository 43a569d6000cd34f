# One empty kernel file keeps every worker on a machine from starting

Kind: crash. Status: fixed.

Found in tests of workers. Each start ended in "EOFError: Ran out of input".

Cause: Files are renamed into place with no sync, and a damaged one was an error.

Fix: Each file ends in a SHA-256 of its name, numba's version, the source's stamp and its contents. One that fails
counts as missing and is compiled again. They are still not synced, since they can be made again.

Test: `tests/kernels/test_jit.py`, which flips, empties and cuts both kinds of file.

Cost: None measured.
