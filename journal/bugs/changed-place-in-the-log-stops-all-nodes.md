# After a loss of power, a lagging node takes a store whose place in the log has changed

Kind: hang. Status: fixed.

Found in tests of the core, on three real nodes, with `python -m validation.damage_in_an_outage place 15000 lagging`. One node was down, and then the others lost power.
One bit changed in the number by which a store notes how far it has applied its log. No node served again.

Cause: etcd applies no entry up to that number, and nothing checked it. The lagging node copied it, so only one node of three applied anything.

Fix: A store that claims to be over 50,000 entries past the end of its own log is damaged. It is no donor, and its node fetches from the others.

Cost: None was seen. A smaller change is [still missed](lagging-node-can-side-with-a-damaged-one.md).

Test: `tests/service/node/test_damage_in_outages.py`.
