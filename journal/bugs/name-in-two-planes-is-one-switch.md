# Spines that have one name in two planes are read as one

Kind: wrong answer. Status: open.

Found by the tester of the new reader of vendors' files. Rows with no ports named `sp0`, and a column `Plane` said A or
B.

The cause: a name is a device, and places are not read. With ports, a port that is used twice usually shows it.

The test is `test_spines_that_only_a_column_tells_apart_are_asked_about` in `tests/fabric/test_asides.py`. It is
expected to fail. No fix was tried, since such a column does not say which end it describes.
