# An export to a `.zip` did not read back

Kind: broken promise. Status: fixed.

Found in tests of the readers. `export --format cables --out order.zip` wrote a zip that every command refused as a DESIGN, and so did `dot` and `graphml`.

Cause: Exports had learned to zip any format, and the reader knew only a workbook's and NetBox's zips.

Fix: A zip of one such file is read as that file, within the same limit on its size.

Test: `test_an_export_that_was_zipped_reads_back` in `tests/report/test_edited_exports.py`.

Cost: None.
