# A node of five that reaches only the leader serves nobody

Kind: broken promise. Status: fixed.

Found by the [check of clients' records](../checks-of-0.6.0.md), in the fault `rejoin_across_a_cut` after the cluster had grown to five nodes. A rebooted node was cut from all
but the leader. It caught up and voted 16 s after it started, but its servers answered 503, "too few noted an answer", until the links were mended over a minute later. `cluster status` showed it as waiting.
0.5.0 passed the same fault on five nodes, in one run. Of three nodes, such a node and the leader are a majority.

Nothing was lost or wrong, and the other nodes served throughout. With two running nodes cut in that way for 75 s, by the fault `keep_only_the_leader`, every campaign saved on.
The commands and the Python client move to another server. A page that was opened at that node does not.

Cause: Raft needs only the leader, but a server now [asks a majority for their marks](../marking-before-acknowledging.md) itself. `cluster status` takes servers that fail their health check for ones
that have not started, so it names the wrong cause.

Fix: a server with direct links to no majority asks a supervisor that it does reach to relay its WebSocket to each of the others. The relay passes bytes, and calls only the voters' nodes.
So each mark still comes from its own node, and the rule for counting them is unchanged. The direct link is tried meanwhile, and takes over when it opens.

Not built: a supervisor that gathers the others' marks and answers for them. It would need its own rule for how fresh those are, which [reads](../quorum-reads.md) now depend on.

Tests: `test_a_server_that_reaches_no_majority_has_its_marks_relayed` in `tests/service/node/test_marks.py`. `python -m validation.history FOLDER --nodes 5 --faults rejoin_across_a_cut` kept all 48 promises, in one run of two such faults.
