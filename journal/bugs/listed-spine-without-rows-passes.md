# A spine that is listed, but whose rows are lost, passes

Kind: wrong answer. Status: fixed.

Found by the tester of the new reader of vendors' files. A workbook listed four spines and had cables for three. A row
of dots and a larger total passed too.

The cause: what is left is a regular wiring, and lists of devices, DOT's nodes and totals were passed over.

The fix: each is held against the rows.

The test is `test_rows_that_the_file_speaks_of_are_missed` in `tests/fabric/test_asides.py`. Quantities in a bill of
materials are not compared, since they may include spares.
