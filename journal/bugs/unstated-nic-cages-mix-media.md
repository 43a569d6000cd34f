# A twin-port NIC with unstated cages can get two media

Kind: wrong answer. Status: open.

With plain cables, a NIC that states no `cages` is taken to have one for each port. That is right for a card with two QSFP cages, and wrong for one with a twin-port OSFP.
For 1,024 B300 GPUs, `zcube` then puts copper and an optic on 928 NICs, and costs $6.207M. With `cages: 1` it puts them on none, and costs $6.856M. A quote with modules tells the cages itself.

The `bom`, `order` and `cables` exports name such NICs. The search and the recommendation do not.

The cure is a default of one cage, whose cables fit either card, and stored campaigns read with one a port. It has not been tried.
It takes every catalogue with a two-port NIC off the plain path, which costs [about 0.6 ms a screen](../parts.md), and makes `--from` build each wiring again.

Test: `test_a_nic_with_unstated_cages_gets_cables_that_fit_one_cage` in `tests/report/test_order.py` is expected to fail.
