# A slow leader handed the lead to a node that a follower could not hear

Kind: a hang. Status: fixed.

Found by `test_no_node_can_stop_if_a_filter_drops_raft_between_the_others`, which timed out in one of six runs on crowded cores.
Raft was cut between n2 and n3. The leader n1 was slow, and handed over to n2. So n3 had no leader, and after a minute it fetched everything again.

Cause: `successor` chose by the supervisors' timings alone. Those go over another port, and say nothing of Raft between two followers, which send each other nothing until an election.

Fix: once a majority is much quicker, the leader has each voter try its Raft links, as `cluster can-stop` does. The heir must be heard by the other quick voters, and by every voter that hears the leader.

Two simpler rules were rejected by reasoning, and not run. "The heir hears all that the leader hears" asks nothing of the heir when the leader is too starved to finish its own trial, which is this very case. "The heir is heard by every voter" would keep a slow leader for as long as one follower is too slow for any trial.

A node that is asked for its links now has the usual 2 s beside the 1.5 s of its trial. Before, it had 2 s for both, which would leave a leader on a narrow link half a second for its answers.

The handover after a fetch (`change_leader`) still chooses without that trial. It must not wait, and a follower that it leaves out fetches and moves the lead again.

Test: `test_a_leader_yields_only_to_a_node_that_reaches_as_many`, in `tests/service/node/test_yielding.py`. Four of its six cases fail without the fix. The fault runs with a lossy and a narrow leader pass.

Cost: a handover begins up to 1.5 s later, if a trial to the slow leader fails.
