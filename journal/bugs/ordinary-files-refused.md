# Ordinary files are refused, or for the wrong cause

Kind: broken promise. Status: fixed.

Found in tests of vendors' files. Among 17 were DOT with comments, NetBox's table of cables, hosts called `gpu01`,
and a cover sheet.

The cause: DOT was known by its first line, a sheet had one header, and titles had to be exact.

The fix: 16 are read, and a sheet that lists each host's leaf is asked about by name.

The test is the files in `tests/importing/corpus/odd_files.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
