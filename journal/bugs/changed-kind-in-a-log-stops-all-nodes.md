# After a loss of power, one changed bit in the newest log keeps all three nodes down

Kind: hang. Status: fixed.

Found in tests of the core, on three real nodes, with `python -m validation.damage_in_an_outage kind`. Each node's etcd ended at every start. Without the bit, all was well.

Cause: In etcd's log a checksum covers each record's data, and not its kind. Nodes passed over a kind that they did not know, so that log counted as whole, and the others
copied the record in place of their own sound logs. Other bits made a state into an entry of a vast term, or made the node exit as if it held another cluster's data.

Fix: A log is read only up to a record whose data, or whose place, does not fit its kind. Such a log is damaged like any other, so its node fetches from the rest.

Cost: The start of each record is parsed once more.

Test: `tests/service/node/test_damage_in_outages.py`, which changes every bit of every kind in a real log.
