# Spines called backbone1 are refused

Kind: broken promise. Status: fixed.

Found in tests of the new reader of vendors' files. 0.4.0 read the file rightly.

The cause: beside leaves that are called leaf, a spine needed one of a list of words.

The fix: a tier of like switches that takes at least half as many links as the GPUs have needs no such word.

The test is the files in `tests/importing/corpus/asides.py`. A thinner tier is
still asked about.
