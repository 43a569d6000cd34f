# Reads waited for a node that had lost power

Kind: a wait. Status: fixed.

Found by the whole job's runs with the leader's loss of power. The slowest read took 21 to 23 s in three runs, and campaigns seemed to save nothing for 4 to 6 s, and once for 13. The target is 5 s for each.

Cause: A machine without power closes no connection, so only a time limit ends a wait for it. There were three.

| Who waited | For how long | |
| --- | --- | --- |
| The benchmark's reader | 20 s for an answer, and then 2 s to connect to a random server, which could be on the same node | This is the 22 s. The nodes' logs have no read of over 5.1 s. |
| The client | 5 s, or 20 to 30 s for reads that a server works out | The benchmark sees a campaign's saving through the client. Six campaigns whose breeders lived showed pauses of 4 to 5.7 s, while under 7% of the evaluators waited for claims. How much of those was the client's is not known, and a calm run showed up to 4.6 s. |
| A relay, in the middle of a body | 5 s, and all who shared its copy of a front waited too | Until an answer began, it left a silent node within 0.3 s. |

The two campaigns whose breeders had died took 6.5 and 7 s to catch up, which is [a bug of its own](successor-opens-its-log-twice.md). The pause of 13 s did not recur, and its logs were not kept.

Fix: A server at work says so every second, so a read's first try ends after 3 s of silence if there is another server. Later tries wait as long as before. A relay gives up a body that has stood still for 0.5 s, if its node is silent too.
The benchmark's reader now has the client's limits and its order of servers. **That changes the measure and not the service,** so the slowest reads of earlier runs cannot be compared with later ones.

Not chosen: `TCP_USER_TIMEOUT` would cover changes too, but it also ends an upload that a server is holding back, and it does not notice a paused process.

Tests: `test_a_read_leaves_a_server_after_three_missed_signs_of_life` in `tests/cli/test_failover.py`, and `test_a_body_that_stalls_is_given_up_once_its_node_is_silent` in `tests/service/api/test_relay.py`.

Cost: Behind a proxy that drops `102 Processing`, a read of over 3 s is begun twice.
