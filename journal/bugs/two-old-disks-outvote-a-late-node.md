# Five nodes can lose results to two old disks, if the node that has them boots late

Kind: loss. Status: open.

Found by the project's own journal, and shown by a tester. 31 of 63 results are missing on the four that started.

Cause: Four logs cannot show that two of them have forgotten. They look the same as when nothing was written and the fifth node is
gone for good, and then four must go on.

Fix: Only in part, and no rule can give both: see [the redesign](../keeping-a-member-s-identity.md). Four wait 10 s instead of 4.
The late node keeps the only copy and says so, where it used to delete it, and no position is given twice. A longer wait would
pass the tester's script, and mend nothing.

Test: `tests/service/node/test_decide.py`, expected to fail.
