# A total on a cover is missed, and a model is taken for a count

Kind: wrong answer. Status: fixed.

Found in tests of files. A file of 96 rows was read although its title or cover said `Total cables: 128` or `Four spines`. Sound files were refused for
`Arista 7060 spine switches`, `Layer 3 spines`, a price beside `Spine switches`, or a total that counted the management rows.

Cause: totals were sought only among a table's rows, and any digits before `spines` were a count. Fix: totals are sought in every row, and may count rows that are
left out. A number is no count of spines after a word that it names, or if it is over 16 for each leaf.

The test is in `tests/importing/corpus/side_words.py`. No cost.
