# A node that should stay out after a wrong `cluster trust` starts its member, and stops the cluster

Kind: hang. Status: fixed.

Found in tests of the operator's tools, on three real nodes. After a wrong `trust`, n3 held results that the others lacked, and said that it stayed out.
If either of the others then rebooted, the cluster never came back. If they were down in turn, each committed alone: etcd took n3's reply, from a longer log, for a match.
Their histories then differed, and they stayed down. No write was acknowledged meanwhile, since a server needs two copies that agree.

Cause: The node kept the proof of its disk, and learned of the fork afresh from each look at its peers. With none in sight, or one that still reported a leader, it started.
The others counted it as able to vote, so they never stopped to compare logs.

Fix: A node that sees that its log has forked stops its member and gives up its proof, before any other step. It is then held as after a reboot, which lasts through a restart, and its data stays as it is.
One proposal was a note on disk, and a check in each place that starts or counts a member. The proof is already such a note.
My first version went by any era in sight, and of node fixes showed that it held sound nodes. A grown cluster's first node, started alone on an early snapshot, begins an era of its own, and the two others gave up their proofs to it.
The next check showed the same for a snapshot that was taken while the second node was a learner. So only the eras of a roster in which the node votes count.
A forked node that comes back and has yet to see any peer still starts. It stops at its first look at one.

Cost: None. Such a node could only go on after a restore, or on an empty folder.

Test: `test_a_node_that_sees_its_fork_gives_up_its_proof_so_that_it_never_votes_again` and `test_the_era_of_a_first_node_that_started_alone_costs_no_later_node_its_proof` in `tests/service/node/test_decide.py`, and on real nodes `test_trust_of_an_old_disk_reuses_no_position_and_deletes_no_copy` in `tests/service/node/test_outages.py`.
