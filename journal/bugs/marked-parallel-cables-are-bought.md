# Further parallel cables are bought, though the file sets them apart

Kind: wrong answer. Status: fixed.

Found in tests of the new reader of vendors' files. A third cable for each leaf and spine said `Phase 2`, had the
length 0, or stood under the heading `Removed, see rev B`. The cost was 7% too high.

The cause: a mark of unknown meaning was noticed only on all the rows of a switch. A heading had to be one cell, and
DOT's subgraphs were not looked at.

The fix: a column, heading, sheet or colour that parts the cables of pair after pair of switches in the same way is
asked about. So are words beside only some of a switch's ports.

The test is the files in `tests/importing/corpus/asides.py`. A
first version did not ask for the same order in each pair, and refused notes that were scattered at random. The cost is
a question for a sound list with such a column.
