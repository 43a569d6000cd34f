# Two sound nodes of three stay stopped while the third's disk is full

Kind: hang. Status: fixed.

Found in tests of the nodes. One node waited on a full disk, and another's etcd failed to start three times. Once that cause was gone, neither it nor the first started again, and both said that others were fetching.

Cause: Only serving or a fetch ended `failing`. So the two proven nodes were no majority, and stayed stopped for a node that could not fetch.

Fix: `failing` lapses 20 s after the last try, unless a peer is fetching, which a start would interrupt. That is as safe as a restart of the node, which has always cleared it. It also covers other reasons why a node does not fetch, where a rule about full disks would not.

Cost: None.

Test: `test_a_member_that_could_not_start_is_tried_again_beside_a_full_disk` in `tests/service/node/test_outages.py`.
