# Damage that no checksum covers wins if a second node fetches it first

Kind: loss. Status: fixed.

Found by the author of the comparison of stores. A bit changed in the key of a header on one node of three. Another node,
which had lost its data, fetched that record from there. Two copies then agreed, so the node with the whole one gave it up.

Cause: A fetch believed one peer's list, and each of its values that passed a checksum. No checksum covers most keys, or shows that an entry is missing.

Fix: `service/node/catch_up/second_opinion.py` compares the list with the other peers' lists, and each value with a second peer's checksum, before it enters the draft. In an outage the
other stopped nodes are those peers. Where they differ, a whole value wins, then the most copies, the node's own included. A peer with a broken entry that the other has not may have
diverged, and loses. If nothing decides, the node takes neither, waits and says so. So the fetch never turns one copy into two.

Wrong guess: that waiting is no fix, since the node may never join. The two nodes cannot tell which is right either, and requests for that record already get 503. A guess loses it half of the time.

Cost: Every peer lists its store in each round, and a second one reads what is fetched. Only checksums cross the network twice, except from a node of 0.4.0. An empty node beside two that differ
stays out until the record is overwritten, an old disk comes back or a backup is restored. The cluster has no margin meanwhile.

The leader's own copy [is not checked in this way](leader-s-copy-spreads-its-damage.md).

Test: `tests/service/node/test_second_opinions.py`.
