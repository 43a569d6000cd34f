# A node whose member has stalled gives up a sound store

Kind: hang. Status: fixed.

Found in tests of the core, on three real nodes. A follower's etcd was paused. After 60 s its node marked the store as damaged, and began to fetch. The leader's node died just then,
and the two that were left stayed down, though both disks were sound. If the pause ended after 20 s they served. A member that is only cut from Raft's port gives its store up too.

Cause: A member that had not caught up after 60 s lost its store and its proof before it had new ones.

Fix: It fetches into a draft beside its own store, which stays proven. If the others lose their majority meanwhile, it starts on that.

Cost: The fetch needs room for a second store. A node that lacks the room still gives its own up first.

Test: `test_a_stalled_member_keeps_its_data_until_it_has_new` in `tests/service/node/test_fetching_faults.py`. `python -m validation.stalled_member` shows it on real nodes.
