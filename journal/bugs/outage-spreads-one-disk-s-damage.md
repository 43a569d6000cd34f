# After a loss of power, one changed bit on one disk reaches all three nodes

Kind: loss. Status: fixed.

Found in tests of the core, on three real nodes, with `python -m validation.damage_in_an_outage`. All lost power, and one bit changed in the store of the node
with the newest log. The manual allows one damaged disk. Without the bit, all was well.

| The bit was in | Afterwards, on every node |
| --- | --- |
| A page's count of entries | A batch of a finished campaign's results was gone. |
| The key of a campaign's header | There was no such campaign. |
| etcd's place in its log | No entry was applied, so no node ever served again. |

Cause: A node whose log was a few entries short took the newest log together with its store. It dropped each entry that the other did not list, let the other's value win
a tie, and copied its small tables. No checksum covers those. Once it served, it deleted its own whole copy.

Fix: In an outage a node keeps its own store and takes only the log, if that log begins no later than the store ends. Its values are still compared, and a tie now goes to its own.
The damaged node is then the odd one, and fetches the store anew.

Cost: Damage of those kinds in a node's own store is found only once it serves, as for a node whose log is the newest. A node that had fallen behind the other's last snapshot
[checks that store against the third](fetched-damage-outvotes-the-whole-copy.md).

Test: `tests/service/node/test_damage_in_outages.py`.
