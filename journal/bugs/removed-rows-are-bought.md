# Rows that are marked as gone are bought

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. A fifth spine's rows said Removed, or began with `#`.

The cause: other columns were not looked at.

The fix: a known status leaves the row out. An unknown mark that sets rows apart from their like, or a comment's mark,
is asked about.

The test is `rows_marked_as_gone` in `tests/importing/corpus/spellings.py`, with `rows_commented_out`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
