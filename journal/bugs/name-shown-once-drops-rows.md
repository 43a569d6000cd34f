# Rows under a name that is shown once are dropped

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. A pivot table had each leaf on its first row alone.

The cause: a blank device was refused only beside a port.

The fix: a row with one end must be a heading, a sum or a free port.

The test is `name_shown_once` in `tests/importing/corpus/spellings.py`. [Reading on evidence](../reading-on-evidence.md)
has the design, its costs and the wrong guesses.
