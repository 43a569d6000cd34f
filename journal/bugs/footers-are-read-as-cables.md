# A footer of several cells is read as a cable

Kind: broken promise. Status: fixed.

Found with ordinary footers. `Prepared by, J. Doe, Approved by, A. Smith`, a legend and a line of totals each raised a question, and `Note:` in the column of ports was refused.
So were a column `GPU` that held `H100`, and the default view of NetBox, whose advice could not work.

Cause: A note was a row with one cell, or nearly so.

Fix: Up to 20 last rows below an empty one are notes if none of their ends is formed like a cable's. A column of GPUs or ranks that has one number above 1 throughout is not read.
NetBox's default view is refused by name.

Test: `test_a_footer_of_several_cells_is_a_note_and_cables_below_an_empty_row_are_cables` in `tests/importing/test_ordinary_files.py`.

Of 49,152 serial numbers in hexadecimal, 63 had no digit above 0, and were asked about. A value that stands once, and is as long as most labels, is now a label too.
