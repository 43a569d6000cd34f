# After a loss of power, a lagging node can still side with a damaged one

Kind: loss. Status: fixed.

Found in tests of the core, on three real nodes, with `python -m validation.damage_in_an_outage count 15000 lagging`. One node was down, and then the others lost power.
One bit hid a batch on the node with the newest log. In one run of six that campaign's results then broke off, while all nodes served. In the others the lagging node mended its list.

Cause: That run's logs were not kept, so its cause is not proven. Three ways were found, and each is shown by a test.

| Way | Fix |
| --- | --- |
| A second peer's entry counted against the first peer's list only if the second had finished every compaction that the first had begun. Power that failed between the two left no witness. | `service/node/catch_up/uncompacted.py` reads the keys of the entries in doubt, and of those that could replace them. One that nothing replaces is in dispute, as it would be once that peer had compacted. |
| A node that was just behind the newest log's snapshot took that node's list, and its only witness was the lagging node. Its own whole store had a vote, but could raise no dispute. | In an outage its own store is a witness too, and it keeps its own entry in a tie. |
| A store whose place in its log had moved ahead by under 50,000 entries was copied as it was, so two members skipped the same entries. | If the other logs are enough to have every commit, no sound store is past the newest log. Its node gives it up, and nobody fetches from it. |

Wrong guess: that the node should wait until the others have compacted alike. They compact only while they run, and they may need this node to start.

Cost: In a round in which two peers have compacted differently, one reads the history between the two compactions. Only keys cross the network, except from a node of 0.4.0.
A node that never had the entry takes neither copy, and waits. If an old entry's key changes on one peer just before its compaction, that looks the same as a loss on the other,
so a node that still has the entry keeps it.

A place that has moved back, or ahead by less than the log's last entries, [was still copied](changed-place-is-copied-to-a-lagging-node.md).

Test: `tests/service/node/test_uncompacted.py`, `test_damage_in_outages.py` and `test_decide.py`.
