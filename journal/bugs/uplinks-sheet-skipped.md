# A workbook's sheet of uplinks is skipped

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. With no known header it was passed over, and the cost was a third too low.

The cause: a sheet seemed to have cables only if it named two known devices, and spines were not known.

The fix: one known switch beside other numbers is enough, and a fabric that is left with no uplinks allows no word of
any.

The test is `sheet_with_no_known_header` in `tests/importing/corpus/spellings.py`, and the case "a matrix" in
`tests/importing/corpus/odd_files.py`. [Reading on evidence](../reading-on-evidence.md) has the design, its costs and the
wrong guesses.
