# A server rack with no servers yet was listed as a network rack

Kind: wrong answer. Status: fixed.

A leaf may stand in a rack whose servers come in a later phase. An earlier phase's `racks` export called it a network rack, so a hall seemed to have more than its `network_racks`.

Cause: A rack's kind was told by whether it held GPUs.

Fix: It is told by its place.

Test: `tests/fabric/test_site.py`.

Cost: none.
