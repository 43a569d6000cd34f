# A second sheet's cables are dropped if their ports are a dash

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. Two sheets had half the uplinks each, with `-` for ports.

The cause: the raw cells were compared, and nothing was counted.

The fix: a mark is no port, repeats are counted, and such halves are asked about.

The test is the case "halves with no ports" in `tests/importing/corpus/odd_files.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
