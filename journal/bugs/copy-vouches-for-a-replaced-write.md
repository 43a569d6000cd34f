# A copy's mark made a late witness keep a write that was never committed

Kind: wrong data on one node. Status: fixed, and in no release.

Found in tests of the [fourth fix for a late witness](late-witness-fetches-the-damage.md), by reading it, and shown on five real nodes. Patches held back two starts, denied the room for a copy, and stood in for a purge.
A leader and the witness alone had a last write. The other three went on, and gave its revision to a saved write of the same size. Two of those then lost their disks, and copied the old leader's log after a `trust`.
Before anything was committed, the third came back and was elected, so nothing was lost. But the witness then applied the old write, kept it in the place of the saved one, and served. The nodes said that no store had a majority.

Cause: The mark noted where each term ended in the log that was copied, as though all of that were committed. A node whose log ends in a later term can still replace such entries, even once a majority has them.
The argument had been that three other stores would outvote the witness. But two of those can be copies, which outvote nobody. No checksum covered the mark either, so a changed digit could have done the same on three nodes.

Fix: The mark is filled in only when its node first serves, and only with entries that its own log has as committed. It has a checksum. One that fails it, or is empty as those of 0.6.0 are, still marks the store but vouches for no entry.
It is written once, and has no more terms than the log since its snapshot.

Cost: A marked node reads its log once more before it first serves. That was not measured.

Test: `test_a_copy_does_not_vouch_for_a_write_that_a_later_leader_has_replaced` in `tests/service/node/test_unchecked_fetches.py`, and the test before it.
