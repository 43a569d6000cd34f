# A node gives out overwritten pages of its store while another node is removed

Kind: false report of damage. Status: fixed.

Found in tests of [the fix that ends a removed node's connections](removed-key-keeps-its-connections.md), on three real nodes with 20 MB under steady writes.
One node was asked for the same 50 values over and over, as a peer or a backup asks. In two of six removals it refused, with "the file ends before byte 61618366617712958730240".
A fetching node takes such a refusal for a damaged peer. No wrong value or list was seen, but a reused page can give either, and only the comparison with a second peer would catch it.

Cause: A node reads its running member's file while a snapshot that nobody reads keeps etcd off those pages. A removal now ends all of the member's connections, and so that snapshot too.
The node did not notice, and read on for up to 2.5 s, or to the end of a list. A restart of the member during a long list had the same flaw.

Wrong guess: that any writes would show it. Rewrites of one key, or one small write at a time, did so in 1 of 26 removals. Steady growth uses the freed pages sooner.

Fix: The supervisor notes whenever it ends its member's connections or stops the member. Whatever was read across that moment is dropped, and the caller is put off.

Cost: A fetch or a backup may repeat one round after a removal.

Test: `test_a_list_of_the_store_is_dropped_if_the_call_that_kept_it_still_has_ended` in `tests/service/node/test_withdrawn_keys.py`.
