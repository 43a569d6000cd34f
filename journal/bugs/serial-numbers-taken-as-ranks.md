# Hosts named by serial number are ranked by it

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. The rows and the cables both gave another order.

The cause: names that differ in one number were trusted at once.

The fix: the order needs the cables' agreement, or numbers without gaps and no other order in the rows.

The test is `names_that_are_no_ranks` in `tests/importing/corpus/spellings.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
