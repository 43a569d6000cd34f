# An export puts 18 cables in one port

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. A rack's cable list was exported with a tray's `--nics`.

The cause: the list's host was the rack, the ports were a tray's, and nothing checked that ends differ.

The fix: every export with ports checks that, and refuses with the option that mends it.

The test is `test_no_port_gets_two_cables` in `tests/report/test_exported_names.py`.
