# Columns of GPUs and ranks are ignored

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. A sheet with `GPU` or `Node rank` was scored in the order of its names.

The cause: the columns were not read.

The fix: they are, and numbers under an unknown title that give another order are asked about.

The test is `ports_gpus_in_a_column` in `tests/importing/corpus/spellings.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
