# Names that NetBox refuses are exported

Kind: broken promise. Status: fixed.

Found in tests of assumptions about other tools. A port had a comma, and a host 70 characters.

The cause: only templates' names were checked.

The fix: the export refuses them, and device types of over 100 characters.

The test is `test_a_name_that_netbox_would_refuse_is_refused` in `tests/report/test_exported_names.py`.
