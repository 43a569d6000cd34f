# With phases, a wiring that one protocol built within `max_cost` was refused

Kind: wrong answer. Status: fixed.

Found by a review that followed leads from tests of orders. InfiniBand won by a discount that neither phase reached. Its orders of 4,614,400 then broke a limit that Ethernet's 4,374,400 kept.

Cause: protocols were compared as one order, and the limit was applied to the winner's phases alone.

Fix: the tender applies the limits to every proposal's orders before it compares them.

Test: `test_the_protocol_is_the_one_whose_phases_keep_the_limit` in `tests/fabric/test_tender.py`. It fails on 0.6.0.

Cost: see [choosing parts by their orders](../tender.md).
