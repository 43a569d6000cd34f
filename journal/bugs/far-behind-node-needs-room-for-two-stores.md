# A node that is far behind never returns if its disk cannot hold two stores

Kind: hang. Status: fixed.

Found in tests of nodes' recovery, on three real nodes. One had 450 MiB free beside a store of 550 MB, and was away until the leader's log had outrun it.
It then copied its own store until the disk was full, deleted the copy, and began again, for as long as it was watched. Under 0.4.0 it did not return either.

Cause: A node whose disk is proven keeps its store while it fetches, so that it can still make up a majority. It never gave that up.

Fix: With no room for the copy, and while the others have a majority, it forgets its proof. It then fetches into its own file, as after a reboot. With a store of 470 MB it was back in 13 s.

That first fix looked only before the copy was begun. The last check gave a node room for the copy, but not for the 200 MB that it had missed as well. It said that its disk was full, and stayed out.
Now a node whose disk is short only by that copy deletes it, and fetches into its own file.

Cost: If the others lose their majority during that fetch, this node cannot make it up.

Test: `test_a_node_with_no_room_for_a_second_store_fetches_into_its_own`, in `tests/service/node/test_leaders_copies.py`.
