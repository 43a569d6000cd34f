# The four lanes of a link are read as four links

Kind: wrong answer. Status: fixed.

Found in tests of the new reader of vendors' files. Four 100G rows for each 400G uplink gave another key, with
status 0.

The cause: a split port and a port that is listed by its lanes look alike.

The fix: four or eight rows from one port to one port, whose sum is the speed of other links, are asked about. Our own
exports are exempt.

The test is the files in `tests/importing/corpus/asides.py`. A port that really is split so
costs a question. Two lanes are not asked about, since twin ports are common.
