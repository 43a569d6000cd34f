# A summary or a change log adds cables

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. Any sheet with two columns such as `From` and `To` was read as cables.

The cause: a repeated row was seen only if it had both ports.

The fix: a table without ports that shares a pair with another, or has nothing of its own, is asked about.

The test is `summary_sheet` in `tests/importing/corpus/spellings.py`, and the case "a change log" in
`tests/importing/corpus/odd_files.py`. [Reading on evidence](../reading-on-evidence.md) has the design, its costs and the
wrong guesses.
