# A node of five that reaches only the leader serves nobody

Kind: broken promise. Status: open.

Found by the [check of clients' records](../checks-of-0.6.0.md), in the fault `rejoin_across_a_cut` after the cluster had grown to five nodes. A rebooted node was cut from all
but the leader. It caught up and voted 16 s after it started, but its servers answered 503, "too few noted an answer", until the links were mended over a minute later. `cluster status` showed it as waiting.
0.5.0 passed the same fault on five nodes, in one run. Of three nodes, such a node and the leader are a majority.

Nothing was lost or wrong, and the other nodes served throughout. With two running nodes cut in that way for 75 s, by the fault `keep_only_the_leader`, every campaign saved on.
The commands and the Python client move to another server. A page that was opened at that node does not.

Cause: Raft needs only the leader, but a server now [asks a majority for their marks](../marking-before-acknowledging.md) itself. `cluster status` takes servers that fail their health check for ones
that have not started, so it names the wrong cause.

No cure was tried. A node that the server does reach could pass the others' marks on.

Test: `python -m validation.history FOLDER --nodes 5 --faults rejoin_across_a_cut`. It needs five real nodes in network namespaces, so CI has no test that is expected to fail.
