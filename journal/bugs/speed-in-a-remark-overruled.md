# A speed in a footnote, a port or a column of units is overruled

Kind: wrong answer. Status: fixed.

Found in tests of the new reader of vendors' files. A footnote said that uplinks run at 200G, and they were scored
at 400G, the only speed that the catalogue fitted.

The cause: an inferred speed was held only against its own row and heading, and a unit in the next cell was not read.

The fix: it is held against all the file's remarks and against ports such as `200GE1/0/1`, and the unit is read.

The test is the files in `tests/importing/corpus/asides.py`. A first version
refused a bill of materials that named 800G transceivers.
