# A leader's copy that the majority needs confirms the leader's damage

Kind: wrong answer. Status: open.

What is left of [the bug of the leader's copy](leader-s-copy-spreads-its-damage.md). It takes three faults at once. One node of three is down, another is over 5,000 commits behind,
and a key that no checksum covers has changed on the third. The late node takes the leader's file, and the two confirm each other's answers, and decide guards alike.

That lasts until the absent node is back and the late one has compared that key. The late one then gives the copy up and takes neither side, and the whole store is kept.

Cause: The only other copy of what was written meanwhile is out of reach, so the two in sight see just what they would see with a sound leader.

They could wait for the absent node. But then a sound cluster would stay down after two ordinary faults, with a majority running and every disk proven, against the promise `resumes`.
The fix that needs no wait is a checksum of every key, in a format that release 0.4.0 cannot read: see [two-copies.md](../two-copies.md).

Test: `tests/service/node/test_leaders_copies.py`, expected to fail.
