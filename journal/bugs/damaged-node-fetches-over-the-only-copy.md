# After a wrong `trust`, a damaged node fetches over the only copy

Kind: loss. Status: fixed.

Found by a developer, from reading the code against [the rule of proof](../proof-before-a-fetch.md), and shown on the rule alone. A node with a garbled log and a whole store, or the reverse, can hold the only copy of a write.
It fetched from the trusted nodes all the same, whether it was in sight or came later.

Cause: A log that could not be read counted as holding nothing. A damaged node's commits were not compared with the newest whole log.

Fix: A node whose log cannot be read to its end stays out of any later era. While such a node is in sight, or one that may have saved more than the newest whole log, `trust` is refused.
Damage to one disk with all nodes in sight, or beside a majority of the same era, is mended as before.

Cost: The operator must move such a node's data folder away, even if the `trust` was right.

Tests: `test_trust_never_has_a_damaged_node_fetch_over_what_only_it_may_hold` and the random histories, in `tests/service/node/test_kept_copies.py`.
