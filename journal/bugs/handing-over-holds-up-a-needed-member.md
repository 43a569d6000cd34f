# A returning node spends 20 s on a leader that hangs, while the cluster is down without it

Kind: hang. Status: fixed.

Found in tests of the operators' fixes, in unreleased code, on three real nodes. A node that was far behind had just fetched its data when the leader's node was paused. It started its member 21 s later,
and nothing was served until then.

Cause: It made all [five tries to have the lead handed over](returning-node-leaves-the-old-leader.md), and each waited twice for the leader that hung.

Fix: It stops trying once running members answer and none of them has a leader. Any new leader begins with no notion of its log.

Cost: None.

Test: `tests/service/node/test_changing_leaders.py`.
