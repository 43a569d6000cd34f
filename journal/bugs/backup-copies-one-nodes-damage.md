# A backup took one node's damaged record unchecked, and replaced a good backup

Kind: loss. Status: fixed.

Found in tests of the operator's tools. The restored campaign answered 500, though two nodes held it whole.

Cause: It copied whichever node answered first, as a file.

Fix: Records are checked and compared between nodes: see [backups.md](../backups.md).

Test: `tests/service/node/test_backups.py`.

Cost: The store crosses the network twice. 380 MB under load took 19 s instead of 17, on one machine.
