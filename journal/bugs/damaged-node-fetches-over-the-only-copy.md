# After a `trust`, a damaged node fetches over the only copy

Kind: loss. Status: fixed.

Found from reading the code against [the rule of proof](../proof-before-a-fetch.md). A node with a garbled log and a whole store, or the reverse, can hold the only copy of a write.
It fetched from the trusted nodes all the same, whether it was in sight or came later.
Tests of clients' records found it at the same time, on real nodes and with a correct `trust`. One changed bit in a log lost 77 of 91 results, and a cut store 75 of 102. Both runs now end in a refusal, with nothing deleted.

Cause: A log that could not be read counted as holding nothing. A damaged node's commits were not compared with the newest whole log.

Fix: A node whose log cannot be read to its end stays out of any later era. While such a node is in sight, or one that may have saved more than the newest whole log, `trust` is refused.
Damage to one disk with all nodes in sight, or beside a majority of the same era, is mended as before.
A garbled log also counts as a lost disk when logs are compared, so two of three are never overwritten. A store that has gone past the end of its log counts for what it has applied.

Cost: The operator must restore from such a disk or empty it, even if the `trust` was right.

Tests: `test_trust_never_has_a_damaged_node_fetch_over_what_only_it_may_hold` and the random histories, in `tests/service/node/test_kept_copies.py`.
