# Rows were bought though they were red among bands, or their text was struck out within the cell

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. In a workbook with every other row shaded, a ninth spine whose rows were red was scored and priced with no question.
So was one whose names were struck out as runs of text, and not by the cell's style.

Cause: `check_colours` did nothing in a banded sheet, and `Styles` read no runs of text.

Fix: ink, ground and slant are judged one by one, and only the two grounds that alternate are passed over. Runs of text are read, in shared
and inline strings. So are italics, diagonal lines, hatching, rows too low to be seen, and conditional formats. The formula of one is not worked
out: it may mark the rows that have its words, and one that strikes out and has no words may mark any.

Test: `tests/importing/corpus/cell_formats.py`.

Cost: a sheet with conditional formats is parsed once more.
