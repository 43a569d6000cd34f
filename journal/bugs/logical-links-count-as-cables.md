# Bonds and subinterfaces are bought as cables

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. Rows for `Port-Channel1` and `swp33.100` stood beside the physical ones.

The cause: any new text was another port.

The fix: those that lie on other rows are left out and counted. Ports of another stem between the same two switches are
asked about.

The test is `bonds_and_subinterfaces` in `tests/importing/corpus/spellings.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
