# A spine that is listed, but whose rows are lost, passes

Kind: wrong answer. Status: fixed.

Found in tests of the new reader of vendors' files. A workbook listed four spines and had cables for three. A row
of dots and a larger total passed too.

The cause: what is left is a regular wiring, and lists of devices, DOT's nodes and totals were passed over.

The fix: each is held against the rows.

The test is the files in `tests/importing/corpus/asides.py`. Quantities in a bill of
materials are not compared, since they may include spares.
