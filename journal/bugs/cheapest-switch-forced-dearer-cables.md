# The cheapest switch was bought though its full cages cost more in cables

Kind: wrong answer. Status: fixed.

Found by reading the plain quotes' path for the mistake behind [the dearer NIC](dearer-nic-for-an-unused-module.md). A switch with one cage fewer, at 1 less, raised a bill from 40,979 to 42,201, since copper links had to become optics.

Cause: each part was the cheapest by itself, and upgrades were added afterwards.

Fix: `pricing/rivals.py` asks whether another switch, NIC or cable adds less than the upgrades do. Only then is the search for parts run. A new quote builds such a wiring again, in place of pricing its summary.

Test: `test_a_dearer_switch_is_bought_where_its_cages_save_more` in `tests/fabric/test_tender.py`. It fails on 0.6.0.

Cost: see [choosing parts by their orders](../tender.md).
