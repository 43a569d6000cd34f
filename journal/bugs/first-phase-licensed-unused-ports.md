# A phase's order had licences for ports that were not in use

Kind: wrong answer. Status: fixed.

Found in tests of orders. The first phase of 512 GPUs ordered 3,072 licences for 1,536 ports, which was 460,800 too much in that order.

Cause: a new switch was counted with its final ports.

Fix: `pricing/deliveries.py` counts the ends of the links that each phase lays, by model of switch.

Test: `test_a_phase_buys_licences_for_the_ports_that_it_brings_into_use` in `tests/fabric/test_tender.py`. It fails on 0.6.0.

Cost: none. Present costs with such licences fall.
