# A device's pattern in `ignore` drops other devices' cables

Kind: wrong answer. Status: fixed.

Found by the tester of vendors' files. `*33` also matched `leaf01:swp33`.

The cause: every pattern was tried on `device:port`.

The fix: only a pattern with a colon is.

The test is `test_a_pattern_for_devices_matches_no_port` in `tests/fabric/test_odd_files.py`.
