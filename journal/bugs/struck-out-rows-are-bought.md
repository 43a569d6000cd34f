# Rows that are struck out, hidden or red are bought

Kind: wrong answer. Status: fixed.

Found in tests of the new reader of vendors' files. A workbook's fifth spine was struck out, and the cost was 4%
too high, with status 0.

The cause: the library gives only the cells' values.

The fix: the pass that looks for unsaved formulas also notes each row's style. A struck-out or hidden row is asked
about, and so is a colour that sets spines or links apart.

The test is the files in `tests/importing/corpus/asides.py`. Such
rows are not simply left out, since installers strike out what they have laid. A first version took banded rows for a
mark. Conditional formats are not read.
