# A damaged kernel cache gets sound wirings saved as failed

Kind: wrong answer. Status: fixed.

Found in tests of workers. With some cached kernels empty, 7 of 720 results were saved as `failed`.

Cause: The error of reading the file was blamed on the wiring, after three tries on one machine.

Fix: Each file ends in a SHA-256 of its name, numba's version, the source's stamp and its contents. One that fails
counts as missing and is compiled again. Any other such error is [handed back](../handing-tasks-back.md).

Test: `tests/kernels/test_jit.py`, which flips, empties and cuts both kinds of file. Also
`tests/service/core/test_setbacks.py`.

Cost: None measured.
