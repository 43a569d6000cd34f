# Rows that say Storage are kept

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `Network` came after `Protocol`, or was called `Network type`.

The cause: only the first column of an exact title was read.

The fix: every such column is, and the word in any other is asked about.

The test is `rows_that_say_they_are_no_part` in `tests/importing/corpus/spellings.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
