# An export puts copper and optics in one split port

Kind: wrong answer. Status: fixed.

Found in tests of vendors' files. A site's `swp1s0` and `swp1s1` served hosts in different racks. The docs admitted
it.

The cause: the site's names were laid over cables that were chosen for other cages.

The fix: such a switch gets our numbering of its ports, and the export says so. Keeping the names would need other
cables than those that were priced. The cost: that switch loses the site's port names. Lanes that are not named as such,
like `Ethernet0` and `Ethernet4`, are not recognised.

The test is `test_a_split_port_holds_one_model_of_cable` in `tests/report/test_exported_names.py`.
