# A mapping that ends in `.yml` is ignored

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. It was a lead.

The cause: one file name was looked for.

The fix: `.yml` and the file's whole name are found too, and two mappings are refused.

The test is the files in `tests/importing/corpus/odd_files.py`.
