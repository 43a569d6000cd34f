# `--out -` writes a file called `-`, and `--out bom.xlsx` writes CSV

Kind: wrong answer. Status: fixed.

Found in tests of files. Both ended with status 0. A pipe got nothing, and the workbook was not one.

Cause: any name was taken as that of a file. Fix: every command that writes one refuses `-`, naming `/dev/stdout`, and refuses the names of workbooks.

The test is in `tests/cli/test_destinations.py`. Cost: a script that gave such a name must give another.
