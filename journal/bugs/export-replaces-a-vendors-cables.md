# An export for NetBox replaced a vendor's `cables.csv`

Kind: loss. Status: fixed.

Found in tests of clients. `export --format netbox --out DIR` wrote over a file of that name, which the user had never typed.

Cause: Any file that is no zip counted as an earlier output of the same kind.

Fix: Before anything is written, each file that is there must have our titles, and those that we write before it must be there too. So a killed export can be repeated.
Titles alone would not do: a vendor may return our own `cables.csv`, edited. An edited file in a whole export is still replaced, as is a file that `--out` names itself.

Test: `tests/cli/test_destinations.py`.

Cost: None.
