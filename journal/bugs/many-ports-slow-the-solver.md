# With many ports a GPU, a quote that is not plain is slow to price

Kind: slow. Status: open. It costs only time, unless one wiring passes its limit and is taken for a hang.

Found when the whole job's team 09 spent a second a wiring in HiGHS. [Plain quotes no longer go there](../pricing-without-the-solver.md), but one line of spares, extras, stock, discounts or modules sends every wiring back.

| Quote, on wirings of its own search | Mean, ms | Worst, ms |
| --- | --- | --- |
| Team 03 as it is | 6 | 65 |
| Team 03 with 2% of spare cables | 209 | 1,640 |
| Team 09 with a free extra: stating the programme, and its first solve | 224 + 73 | 1,600 + 850 |

Cause: Hosts are classed by each port's length and class of switch. A cable that is sold by the metre makes each length a class, so eight ports give thousands of classes, each with all its sets of cards. Programmes had up to 22,000 variables in a sample of 29.

Tried: Presolving above 6,000 variables took the first solve from a mean of 247 ms to 73. The primal simplex was slower, and other pricing rules gained a fifth at most.
Not tried: Without modules no cage of a switch binds. If no discount on cables, NICs or the total has a threshold, `pricing/cards.py` can then choose for hosts by the price with spares, and leave only the switches to the solver.
With thresholds, modules or a binding limit on power, its choices could be columns that are generated at the programme's dual prices.

Test: `test_spare_cables_do_not_put_every_host_s_choices_to_the_solver` in `tests/fabric/test_cards.py`, which is expected to fail.
