# A device's pattern in `ignore` drops other devices' cables

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `*33` also matched `leaf01:swp33`.

The cause: every pattern was tried on `device:port`.

The fix: only a pattern with a colon is.

The test is the files in `tests/importing/corpus/odd_files.py`.
