# A column of ranks lost the place of a missing host

Kind: wrong answer. Status: fixed.

Found in tests of [a fix to such columns](filled-in-gpu-column-stays-unread.md). A sheet had 35 of 36 trays, and a `Host rank` that skipped 5. `import` proposed `hosts` with no gap.
If the names were in rank order, it then refused its own answer. If not, every later tray moved up a rank, and one into another rack.

Cause: The column gave only the hosts' order, and not their places.

Fix: A number that the column skips is a missing host, if all then fit the cluster. A mapping with its gap elsewhere is asked about.
Where the column may count from 0 or from 1, the mapping's gaps decide.

Test: `tests/importing/test_missing_hosts.py`.

Cost: None.
