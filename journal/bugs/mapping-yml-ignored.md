# A mapping that ends in `.yml` is ignored

Kind: wrong answer. Status: fixed.

Found by the tester of vendors' files. It was a lead.

The cause: one file name was looked for.

The fix: `.yml` and the file's whole name are found too, and two mappings are refused.

The test is `test_a_mapping_is_found_under_its_other_names` in `tests/fabric/test_odd_files.py`.
