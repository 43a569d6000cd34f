# A bundle's quantity is applied to each of its rows

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. `Qty` 2 was merged over two rows that each had ports.

The cause: merged cells were filled down, and a port could hold any quantity.

The fix: a quantity above 1 beside a single port, or from a merged cell, is refused. The cost: a row that gives only a
bundle's first port must give a range, or no port.

The test is `quantity_of_a_bundle_on_its_first_row` in `tests/importing/corpus/spellings.py`, and the case "a merged
quantity" in `tests/importing/corpus/odd_files.py`. [Reading on evidence](../reading-on-evidence.md) has the design, its
costs and the wrong guesses.
