# A node that had stalled stays out, though its store would settle its peers' dispute

Kind: hang. Status: fixed.

Found in tests of the operators' fixes, on three real nodes. A follower's etcd was paused, and one bit of a key changed on another node. After 60 s the first node began to fetch everything,
found that its peers differed, took neither side, and advised a restore. Listing the campaigns got 503 from every node from then on, though two stores were sound. If the pause ended after 20 s, the damage was mended.

Cause: The node [kept its store](stalled-member-gives-up-a-sound-store.md), but started on it again only if the others lost their majority. Its draft began empty, so that store had no say.

Fix: It also starts on its own store when a fetch meets a second dispute. The first is no reason to, since the peers' checksums are looked at only then, and may settle it.

Cost: If its own store cannot catch up either, it goes from fetching to starting and back, once a minute.

Test: `tests/service/node/test_stalled_witness.py`. `python -m validation.stalled_member FOLDER --damage` shows it on real nodes.
