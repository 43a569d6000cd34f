# The first offer routes the measured fabric

Kind: wrong answer. Status: fixed.

Found in tests of files. Swapping two offers, of which one sprays, changed the fitted `link_efficiency` from 0.90 to 0.40.

Cause: The measured run's campaign was the first offer's. It took that offer's routing and switches, and its name seeded the hashes.

Fix: That campaign has no offers, and the campaign's own routing unless the design names an offer. The note names the routing. A measurement is refused if only offers state a routing, or if its textbook design could be built from several offers' parts, or under ECMP from switches of several radices.

Test: `test_offers_neither_route_nor_build_what_was_measured` in `tests/calibration/test_as_measured.py`.

Cost: Such a measurement must state its routing, or its build's full name.
