# Spines called backbone1 are refused

Kind: broken promise. Status: fixed.

Found by the tester of the new reader of vendors' files. 0.4.0 read the file rightly.

The cause: beside leaves that are called leaf, a spine needed one of a list of words.

The fix: a tier of like switches that takes at least half as many links as the GPUs have needs no such word.

The test is `test_asides_that_leave_one_reading_are_passed_over` in `tests/fabric/test_asides.py`. A thinner tier is
still asked about.
