# A revision read a column that the buyer had passed over

Kind: wrong answer. Status: fixed.

Found in tests of the fixes to files. The buyer skipped a column of cage speeds and gave `gbps: [400, 200]`. A revision that only reordered the rows lost that answer, and its 48 uplinks became 400G. With one of two columns of speeds chosen, the revision was refused.

Cause: The fix that reads a revision's new columns took every unnamed column for a new one. Release 0.6.0 did not have it.

Fix: A skipped column stays unread, as does a second column of speeds. Either is asked about if it differs from the speeds that are read.

Tests: `tests/importing/test_revisions.py`. The cost is that question.
