# Ports such as `0x0c` were taken for quantities, and a `.zip` could be no zip

Kind: broken promise. Status: fixed.

Found in tests of files. A port `0x0c` was refused as "0 times", and `export --format bom --out x.zip` wrote CSV under that name.

Cause: The pattern for `4x` also took `0x`. Only formats of several files were zipped.

Fix: Such ports are names, and are offered as `nics` in the order of their values. Any export to a `.zip` is a zip.

Test: the files in `tests/importing/corpus/odd_files.py`, and `test_a_name_that_ends_in_zip_gets_a_zip` in `tests/report/test_exports.py`.

Cost: None.
