# A quantity in a cell's number format was ignored

Kind: wrong answer. Status: fixed.

Found in tests of the new reader of vendors' files. A cell that held 400 and showed `2 x 400G` was one cable. So too 50 shown as
`50 GB/s` was 50G, and 1 shown as `leaf01` and as `spine01` was one device.

Cause: the library gives the value and not what is shown.

Fix: a cell whose format has words is read as it is shown (`sheets/number_formats.py`), and meets the checks of any text. A column of
quantities, ranks or speeds keeps the bare number beside words that change nothing, as in `3 pcs`, since 0.4.0 read those rightly.

Test: `tests/importing/corpus/cell_formats.py`.

Cost: none for a workbook without such formats.
