# One changed bit on one node shifts known results' positions, on all nodes and for good

Kind: wrong answer. Status: fixed.

Found in tests of the nodes. One bit of an `~era/` record's revision changed on one node of three. That node restarted its servers with another jump, and showed 119 of 119 results 8 positions later.
The check under stress then showed that a breeder there repacks the shifted positions into every store: 26 of 68 known results changed for good, and true cursors got 409.

Cause: Servers use no answer until a second voter shows it, but they add the jump afterwards. The supervisor read that from its own member alone, and the record's checksum cannot cover its own revision.

Fix: `Remote.second` holds the members, retired nodes, eras and jumps against another voter's whenever they change, and at each start. Until one agrees, the node does not count as serving, and its servers keep the numbering that was confirmed.
A node that goes on differing fetches a new store after 60 s, like one that does not catch up. The operator's changes of nodes take the same step.

Comparing the record's two revisions would have passed both scripts. But it trusts one disk, and misses a record whose key has changed, so only a lone node relies on it.
A check inside every confirmation was rejected too: a node that reaches one peer could no longer fetch, and two stores in dispute could not be backed up.

Cost: One more confirmation at each start and each change of members. If one node of three is down and a second has a damaged era, the third does not serve after a restart until the first is back.

Test: `test_a_node_whose_era_has_shifted_gives_its_servers_no_numbering` and `test_a_lone_node_finds_by_itself_that_its_era_has_shifted` in `tests/service/node/test_own_records.py`.
