# Where a GPU's leaves share uneven spines, its ports' order is arbitrary and matters

Kind: a wrong answer. Status: open.

A model acting as a tester of 0.9.0 found that a spine's outage and the cable list without that spine differed by 45 and 48%, on two uneven wirings of 48 GPUs with two ports each.

Cause: ports pair by position, and a GPU's ports are numbered by plane. These leaves share their spines, so no plane tells them apart, and the order falls back on the canonical numbering. Without the spine that numbering changes, and some racks' two leaves swap.
In the second case the ports of two racks of four swapped. The outage, which keeps them, took 0.292 s, and the list 0.197. Under `port_pairing: best` both take 0.220 s.

So each figure is right for the cabling that its own export gives. But a vendor's file that states which port goes to which leaf is scored in our order and not in its own. It matters only if a GPU's leaves share spines and have unlike trunks to them.

No order that follows from the graph alone can cure it, since the two graphs differ and either may be the better for other traffic. A cure needs positions in a cable list and in its key, where today neither names nor the order of rows change any bit. That would change the keys of stored lists, and was not built.

Test: `test_the_outage_of_a_shared_spine_is_the_cable_list_without_it` in `tests/simulate/test_one_failure.py`, which is expected to fail under `position`.
