# Trays that are named before their rack are dealt into wrong racks

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `tray01-rack1` sorted beside `tray01-rack2`.

The cause: any order that kept like cables together was accepted.

The fix: if a later number parts the trays into whole racks, that order is offered.

The test is the files in `tests/importing/corpus/odd_files.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
