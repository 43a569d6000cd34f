# A sheet with a smaller offer was taken for repeats of the first

Kind: wrong answer. Status: fixed.

Found in tests of clients. `Rev B` was `Rev A` less some uplinks. Its rows were left out as repeats, and `Rev A` was scored.

Cause: Any row that another sheet had was a repeat.

Fix: Sheets that share some, but not all, of every leaf's uplinks are asked about.

Test: `sheet_with_some_of_the_uplinks` in `tests/importing/corpus/languages.py`. `sheet_for_each_spine` shows that true repeats are still read.

Cost: A workbook that repeats only some spines' rows needs `sheets`.
