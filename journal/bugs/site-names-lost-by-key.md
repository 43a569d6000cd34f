# A proposal that is exported by its key has other names, in silence

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. Two vendors' lists of one wiring were both exported with the first one's hosts and ports.

Cause: A key has one saved design. Fix: An export by key, on the pages too, names the wiring's proposals, says whose names it has,
and says to export the file for a proposal's own. Each proposal's list is not stored.

The test is in `tests/cli/test_names.py`. Cost: The pages alone cannot export the second vendor's names.
