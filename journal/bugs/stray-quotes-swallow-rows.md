# Two ditto marks swallow the cable between them

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. A hand-typed file had `"` in its last column.

The cause: a cell of several lines is valid CSV.

The fix: a cell that runs over a line with two known devices is refused.

The test is the case "ditto marks" in `tests/importing/corpus/odd_files.py`. [Reading on evidence](../reading-on-evidence.md)
has the design, its costs and the wrong guesses.
