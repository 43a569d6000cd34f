# A range of ports is one cable

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `swp33-36` was priced as one link.

The cause: any text was one port's name.

The fix: ranges and lists give a cable each. Two numbers that rise in step, in any other notation, are refused.

The test is `ranges_of_ports` in `tests/importing/corpus/spellings.py`. [Reading on evidence](../reading-on-evidence.md)
has the design, its costs and the wrong guesses.
