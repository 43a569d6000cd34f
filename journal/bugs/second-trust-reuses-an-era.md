# After a second, wrong `trust`, a returning node deletes the only copy of saved results

Kind: loss. Status: fixed.

Found in tests of the core. A right `trust` began era 1 on two nodes. Later one of those went back to an earlier disk, and a wrong `trust` began era 1 again, with the third. The node that had the 41 results rejoined, and dropped them.

Cause: An era's number counts on from the newest log in sight, and a fork was known only by a greater number.

Fix: Nodes remember each era with its jump, which differs between two of one number. A node whose era the working majority lacks, or has otherwise, stays out. In an outage, the history with more nodes in sight goes on, and in a tie neither.
A node that takes over a store forgets the eras that its own log had not reached, so an emptied one rejoins.

Numbers from a clock or by chance were rejected: if the lost history drew the greater, its node would win every election.
The two histories therefore still share Raft's terms. A member that was only frozen can take the others' entries until its supervisor's next look stops it.

Cost: Each era in `member.json` has a third number. Older files are read as they are.

Test: `test_a_wrong_trust_deletes_no_copy_that_an_earlier_trust_went_on_from` in `tests/service/node/test_eras.py`.
