# A cell that names several switches is bought as one

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `spine[01-04]` was one spine.

The cause: any text was one switch's name.

The fix: lists, ranges and plurals are refused.

The test is `several_switches_in_a_cell` in `tests/importing/corpus/spellings.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
