# Parts that were never bought decided where switches stood

Kind: wrong answer. Status: fixed.

Found by reading the placing for the mistake behind [the dearer NIC](dearer-nic-for-an-unused-module.md). A hot cable that nobody would buy changed what the racks held. A switch that was 10 cheaper, and too tall for a server rack, lost all the copper and raised a bill by 23%.

Cause: a switch was allowed the hottest optics on offer, and lower or cooler models were tried only after the racks had refused the cheapest.

Fix: `fabric/siting.py` always tries those models, and also the quote without the optics that were not bought. A try ends early if it gives the same lengths.
`check` bounds a site by the coolest optics.

Test: `test_a_hot_cable_that_is_never_bought_takes_no_room_in_a_rack` and `test_a_lower_switch_is_bought_where_it_can_have_copper` in `tests/fabric/test_tender.py`. They fail on 0.6.0.

Cost: one more placing for each try, up to 16, where a quote has such rivals.
