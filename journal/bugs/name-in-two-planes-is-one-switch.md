# Spines that had one name in two planes or pods were read as one

Kind: wrong answer. Status: fixed.

Found in tests of the new reader of vendors' files. Rows with no ports named `sp0`, and a column `Plane` said A or B.

Cause: A name was a device, and places were not read. With ports, a port that is used twice shows it. The first fix knew words for places, missed pods, and went with
[the old reader](../explicit-reading.md). Then only the quote's counts caught it.

Fix: Without counts, a switch with no ports is asked about if a column, headings or sheets divide the devices below it into like parts, and the fabric would hold together
with a switch for each part (`importing/namesakes.py`). No word is looked at. Spines that alone join the pods must be shared, and are not asked about.

A file in which nothing tells the pods' rows apart is the file of shared spines. It is marked as unchecked, and its counts refuse it.

Test: `tests/importing/test_namesakes.py`.

Cost: One more question for such a file without counts, if its switches are shared after all.
