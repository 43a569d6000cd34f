# Rows are bought though they are red among bands, or their text is struck out within the cell

Kind: wrong answer. Status: open.

Found by the second tester of vendors' files. In a workbook with every other row shaded, a ninth spine whose rows were red was scored and priced with no question.
So was one whose names were struck out as runs of text, and not by the cell's style. Without bands, or with the style, both are asked about.

Cause: `check_colours` does nothing in a banded sheet, and `Styles` reads no runs of text. No fix was tried.
Tests: `test_a_coloured_spine_among_bands_is_asked_about` and `test_text_that_is_struck_out_within_its_cell_is_asked_about`.
