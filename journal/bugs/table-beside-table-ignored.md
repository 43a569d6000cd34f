# Of two tables side by side, the second is ignored

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. The uplinks stood to the right of the hosts' cables.

The cause: four columns were read, and the rest never looked at.

The fix: tables with headers of their own are read, and any other column that names other devices is refused.

The test is `table_beside_table` in `tests/importing/corpus/spellings.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
