# The NetBox and DOT exports read back as another wiring

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. Ranks from a mapping or from `--nics` were lost.

The cause: the files had no ranks, which were inferred again from names.

The fix: a host's cable states its GPU's rank, in an attribute or a comment. The comment also has the speed and any odd
switch, so `cables.csv` reads back alone. The cost: `cables.csv` has a column `comments`, and DOT an attribute. NetBox
itself was not run on the new column.

The test is `test_ranks_that_names_do_not_give_read_back` in `tests/report/test_exported_names.py`.
