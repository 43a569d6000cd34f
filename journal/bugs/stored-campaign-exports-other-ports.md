# A stored campaign's export numbers some ports anew

Kind: wrong answer. Status: fixed.

Where two planes meet in a core, an export of a campaign that 0.5.0 stored could give a GPU's ports other numbers than the list from which its site was cabled.
No release had this.

Cause: [Wings](../ports-by-position.md) ordered the ports of every export, though only scores by position need them.

Fix: They count only under `port_pairing: position`. On 1,744 textbook builds of 177 random campaigns, keys, bills, racks and cables equal 0.5.0's, as they did before.

Test: `test_a_stored_campaign_keeps_the_port_numbers_of_its_release` in `tests/fabric/test_positions.py`.
