# A quantity in a cell's number format is ignored

Kind: wrong answer. Status: open.

Found by the tester of the new reader of vendors' files. A cell that holds 400 and shows `2 x 400G` is one cable.

The cause: the library gives the value and not what is shown.

The test is `test_a_quantity_in_a_number_format_is_asked_about` in `tests/fabric/test_asides.py`. It is expected to
fail. No fix was tried.
