# With many ports a GPU, a quote that is not plain is slow to price

Kind: slow. Status: fixed for prices with no modules and no thresholds, and otherwise open. It costs only time, unless one wiring passes its limit and is taken for a hang.

Found when the whole job's team 09 spent a second a wiring in HiGHS. [Plain quotes no longer go there](../pricing-without-the-solver.md), but one line of spares, extras, stock, discounts or modules sends every wiring back.

| Quote, on wirings of its own search | Mean, ms | Worst, ms |
| --- | --- | --- |
| Team 03 as it is | 6 | 65 |
| Team 03 with 2% of spare cables | 209 | 1,640 |
| Team 09 with a free extra: stating the programme, and its first solve | 224 + 73 | 1,600 + 850 |

Cause: Hosts are classed by each port's length and class of switch. A cable that is sold by the metre makes each length a class, so eight ports give thousands of classes, each with all its sets of cards. Programmes had up to 22,000 variables in a sample of 29.

Tried: Presolving above 6,000 variables took the first solve from a mean of 247 ms to 73. The primal simplex was slower, and other pricing rules gained a fifth at most.

Fix: Without modules no cage of a switch binds in shares. If no discount on cables, NICs or the total has a threshold, one more of them always costs the same. `pricing/cards.py` then chooses for each GPU by the price with spares and discounts, and the programme gets only the totals. If that price breaks a limit, the whole programme is solved as before.
A seven-port wiring of 2,048 GPUs, with team 09's parts and spare cables, took 3.6 s and now takes 7 ms, for the same price to the cent.
The first version gained nothing, and its test passed. It gave the hosts' links to the shortest cable, so that the programme had no answer and the old path ran. The test now takes the old path away.

Left: thresholds, modules, cables with `ends` and a binding limit, where the hosts' choices could be columns that are generated at the programme's dual prices. An order also still states every class of host.
A threshold on the total could be solved once for each flat discount, which is exact unless an order falls so little short of it that padding may pay. That was not built.

Tests: the last three in `tests/fabric/test_cards.py`, of which the very last is expected to fail.
