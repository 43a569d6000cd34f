# A node that has filled the gap in its log refuses the leader's copy for ever

Kind: hang. Status: fixed.

Found when `test_a_bad_disk_and_a_lagging_member_do_not_elect_a_leader` failed in a full run, and then in 4 of 6 runs of its own. Two nodes of three had data, and nothing was saved.
The late one had taken the entries that it lacked from the leader's disk. It then started, was sent the leader's copy, and stopped, more than once a second.

Cause: A leader goes by where it last saw a member's log, until its term ends. Without a majority it steps down within 1.6 s, but the member was always back before that, and answered it.
The late node does wait for a peer that says it has a leader. But a member that has committed nothing since its start answers no call, so its node could not say so.

Fix: With no majority, a node that was sent a copy and lacks no entry waits until 3 s have passed since its last start. It then refused two copies in each of 6 runs, against 17 to 50 before.

Wrong guess: that the test had asked the servers' port too early.

Cost: Up to 3 s more of such an outage.

Test: that one, and `test_a_node_that_has_filled_its_gap_lets_the_leader_step_down_before_it_starts` in `tests/service/node/test_decide.py`.
