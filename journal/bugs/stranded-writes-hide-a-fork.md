# After a wrong `trust` of a former leader, the only holder of later writes deletes them

Kind: loss. Status: fixed.

Found in tests of the fixes to eras, on real nodes. Under load, leader A lost power with 39 entries that only it had. B and C confirmed two tokens, in about 30 entries, and lost power. B's disk was lost, and A was trusted.
When C returned it served, and neither token was in any of its files, in both runs. With fewer stranded entries or none, C stayed out and kept them, in all three.

Cause: `Report.has_forked` asks only whether a node has saved past the position at which the era began. That position counts A's stranded entries, which C never shared. A's log ended at 3,475 in term 5, and C had committed 3,463 in term 6.

Fix: An era's record also has the term of its last shared entry, and a node gives up its data only [on proof](../proof-before-a-fetch.md) that this entry comes after all that it may have saved.
That entry lists the other places where an unknown was taken for a no, which are fixed with it.

Cost: A new field in the record and in its note. Records of 0.6.0 have no term, so a node that was down from before such a `trust` until after the upgrade stays out until it is emptied.

Test: `test_a_wrong_trust_of_a_longer_log_of_an_earlier_term_deletes_no_copy` in `tests/service/node/test_last_writes.py`, and the random histories of `tests/service/node/test_kept_copies.py`.
