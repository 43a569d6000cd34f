# The mapping that is offered for NICs named by bus address has the wrong order

Kind: wrong answer. Status: fixed.

Found in tests of the new reader of vendors' files. It put `0000:4f:00.0` before `0000:18:00.0`.

The cause: the names were sorted by their decimal digits.

The fix: bus addresses are sorted as hexadecimal numbers.

The test is the files in `tests/importing/corpus/asides.py`. It has
no cost.
