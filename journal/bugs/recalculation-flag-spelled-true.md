# A workbook's placeholder zeros are read as quantities

Kind: wrong answer. Status: fixed.

Found by a review of the code. Its flag for recalculation was `true`, and not `1`.

The cause: the bytes were searched for one spelling.

The fix: the workbook's XML is parsed, with any prefix, in every part of the archive.

The test is the case "a placeholder" in `tests/importing/corpus/odd_files.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
