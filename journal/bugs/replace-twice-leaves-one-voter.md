# Two `cluster replace` in a row left one voter

Kind: loss. Status: fixed.

Found in tests of the operator's tools. It acknowledged 374 results alone, with no fault.

Cause: The command removed first, and counted the voters that were left, not the planned nodes.

Fix: A node that works keeps its vote until its successor has one, and the successor then removes it. One that is down is removed
at once, unless the majority would be smaller than that of the planned nodes. The cost is that a replaced node runs on until the
new one is started; `cluster remove` stops it sooner.

Test: `tests/service/node/test_members.py`.
