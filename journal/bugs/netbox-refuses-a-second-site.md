# NetBox refuses a second site's interfaces

Kind: broken promise. Status: fixed.

Found in tests of assumptions about other tools. Both sites had a `leaf001`.

The cause: NetBox's import of interfaces looks a device's name up in all sites.

The fix: with `--site`, devices get asset tags, and interfaces name them by those. This was checked against the test's
statement of NetBox's rules, and not on NetBox itself. The cost: with `--site`, the first column of `interfaces.csv` is
`device.asset_tag`.

The test is `test_netbox_knows_a_named_sites_devices_by_tags_of_their_own` in `tests/report/test_exported_names.py`.
