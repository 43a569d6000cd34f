# A server that is cut from the leader keeps partitions that it cannot serve

Kind: broken promise. Status: fixed.

Found by `test_promises_are_kept[three networks]`, which failed in two full runs of CI, in unreleased code. After the leader was cut from one follower, saving stalled for 120 s, which breaks `resumes`.
The checker also reported `durable` 6,488 and 21,692 times.

Cause: The follower's member has no leader, and its server cannot reach the leader's. That leaves one working member, on the third node. Commits land through it, but no answer gets its [second copy](../two-copies.md),
so the server can neither read nor acknowledge. Since `b43e847a` heartbeats had needed no second copy. So they went on, and nobody took the server's partitions.
A node that can be called but cannot call is in the same state, with only its own member in reach.

Fix: A heartbeat goes unconfirmed only for 1 s after the server has read the directory. [The options and runs](../heartbeats-need-a-quorum.md) have an entry.

No loss was found. The harness left the link cut after a stall, and ran out of time reading the final logs, since it asks every server. The checker then took each unread log for an empty one.
It now mends the faults first. With that, five stalled runs of the unfixed service broke only `resumes`. The stores of the two runs in CI were not kept.

Test: `test_a_server_that_can_write_but_confirm_nothing_loses_all_that_it_owns` in `tests/service/core/test_unfit_owners.py`, in virtual time.
