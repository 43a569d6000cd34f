# A cluster that grew to five while a node was down goes on as the old three

Kind: loss. Status: fixed.

Found in tests of clients' records, on real nodes. n3 was down while two nodes were added. Power failed, and the disks of n1 and n2 went back to before the growth, which five nodes allow for.
The three started first, took themselves for all nodes, and served without a confirmed campaign. n4 and n5 kept it, and stayed out.

Cause: Growth raised the number of old disks that are allowed to two, which was all of the first three that knew of it.

Fix: A fifth node gets its vote only once the four voters answer, and each remembers all four. One of the first three then always knows of a node to wait for.
A node that is removed while it is down never learns of that. Starting it again counts as [one more bad disk](removed-node-revives-old-members.md).

While the fifth node waits there are four voters, which allow for one old disk. A check reran the case on real nodes. With five votes the campaign was kept.
With the fifth still waiting, two old disks lost it as before: n4 kept its copy, and n5, which had never voted, gave its own up. The first three have no disk that could tell them.

Cost: The fifth node waits while a voter is down, and names it. If two of five are dead, the first replacement votes only once the second dead node is replaced or removed too.

Tests: `test_three_nodes_become_five_only_once_all_three_know_of_it` in `tests/service/node/test_joining.py`, and `test_a_fifth_vote_waits_until_every_voter_knows_of_the_fourth` in `tests/service/node/test_decide.py`.
