# One flipped bit in the kernel cache gets wrong scores saved

Kind: wrong answer. Status: fixed.

Found in tests of workers. A worker passed its proof, and saved a step of 0.70 s for 1.22 s.

Cause: numba's cache has no checksum, and the proof runs only part of the code.

Fix: Each file ends in a SHA-256 of its name, numba's version, the source's stamp and its contents. One that fails
counts as missing and is compiled again.

A digest alone was not enough. numba numbers its files through the index, so an index that is made afresh can name a
sound file that holds code for other argument types. Each file therefore also holds its own key.

Test: `tests/kernels/test_jit.py`, which flips, empties and cuts both kinds of file.

Cost: A digest of each kernel as it is loaded, and one compile after the upgrade.
