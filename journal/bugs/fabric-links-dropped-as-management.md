# All uplinks are dropped for one word

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. Spines in a domain `mgmt`, or uplinks marked `Compute + Storage`, were left out.

The cause: the word was sought anywhere, whatever the row's speed.

The fix: a domain does not count, a cell that also says compute is kept, and a device so named but cabled like the
fabric is asked about.

The test is the case "spines named for management" in `tests/importing/corpus/odd_files.py`, and
`rows_that_say_they_are_no_part` in `tests/importing/corpus/spellings.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
