# After a loss of power, a lagging node can still side with a damaged one

Kind: loss. Status: open.

Found by the tester of the core, on three real nodes, with `python -m validation.damage_in_an_outage count 15000 lagging`. One node was down, and then the others lost power.
One bit hid a batch on the node with the newest log. In one run of six that campaign's results then broke off, while all nodes served. In the others the lagging node mended its list.

Cause: Not proven, since that run's logs were not kept. One way is shown in a test. A second peer's entry counts against the first peer's list only if the second has finished
every compaction that the first has begun. Power that fails between the two leaves no witness, so the lagging node drops its own whole copy.

A store whose place in its log has moved by under 50,000 entries is copied as it is, too. That was not tried on a lagging node.

No fix was tried. The node could wait until the others have started and compacted alike, but not where they need it to start. Or it could read the entries in doubt,
and keep those that no later entry replaces.

Test: `tests/service/node/test_damage_in_outages.py`, expected to fail.
