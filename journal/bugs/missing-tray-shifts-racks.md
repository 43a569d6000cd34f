# The mapping that is offered for a missing tray shifts the racks

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `hosts: [r*-t*]` pulled the next rack's trays into the gap.

The cause: a pattern cannot mark a gap, and fewer hosts than the campaign's were accepted.

The fix: patterns must fill the cluster, and the line that is offered has `none` where the numbers skip.

The test is the files in `tests/importing/corpus/odd_files.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
