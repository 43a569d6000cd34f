# A formula with no saved value is read as empty

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. A quantity became 1 if its cell had `t="str"`, or the XML had a prefix.

The cause: the bytes were searched for one spelling.

The fix: the workbook's XML is parsed, with any prefix, in every part of the archive. The cost: a workbook takes longer
to read.

The test is the case "an unsaved text formula" in `tests/importing/corpus/odd_files.py`. [Reading on
evidence](../reading-on-evidence.md) has the design, its costs and the wrong guesses.
