# A twin-port NIC with unstated cages got two media

Kind: wrong answer. Status: fixed.

With plain cables, a NIC that stated no `cages` was taken to have one for each port. That is right for a card with two QSFP cages, and wrong for one with a twin-port OSFP.
For 1,024 B300 GPUs, `zcube` then put copper and an optic on 928 NICs, and cost $6.207M. What can be built costs $6.856M. Exports warned of it, but the search and the recommendation did not.

Fix: the default is one cage, whose cables fit either card. A campaign that 0.5.0 or an earlier release stored is read with a cage for each port, and so keeps its bills.

Changing the default alone would have taken nearly every catalogue off the plain path, and with it `--from`'s pricing without a graph and the mix of hot and cool parts under both limits.
So the plain path now upgrades hosts' links itself, with the same nodes and the same loop as a quote with modules. It does so only if a speed with shared cages has two models of cable in that wiring.
A mix of hot and cool parts leaves alone the GPUs' links of a wiring with shared cages, and takes only cards whose cages suit those cables.

Tests: `test_a_nic_with_unstated_cages_gets_cables_that_fit_one_cage` in `tests/report/test_order.py`, `tests/fabric/test_cages.py` and `tests/campaign/test_migration.py`.
