# An edited export was scored as it had been, or lost its ranks

Kind: wrong answer. Status: fixed.

Found in tests of clients. Two hosts' ports changed places in a DOT export, and the old wiring was scored. With one more column, NetBox's `cables.csv` was ranked by its names.

Cause: A row's rank overruled its host and port unchecked. NetBox's comments were read only from the last column, under a header on the first line of a CSV file.

Fix: A host whose ranks are in two servers, or against its ports' `gpu` numbers, is refused. The comments are read wherever they stand, in a workbook too.

Test: `tests/report/test_edited_exports.py`.

Cost: None. Two ports of one host that change places are seen only if their names have their GPUs' numbers.
