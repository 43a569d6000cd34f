# A licence or a spare had a wiring refused that keeps both limits

Kind: wrong answer. Status: fixed.

Found in testing. Six hot and six cool switches kept `max_cost` and `max_watts` for 436,000. With a licence that cost 1, the wiring was refused as costing 456,001.

Cause: [mixes](power-limit-refuses-buildable-wirings.md) were sought only in plain quotes, and any module, extra, discount, spare or owned switch makes a quote not plain.

Fix: `pricing/substitutes.py` gives the same knapsack search an outfit's switches, NICs, cables and modules, each with the models that fill cages as it does.
The result is counted and priced like any proposal. Spares and discounts make the knapsack's costs inexact, so it is asked up to four times for a cheaper mix.

Tests: `test_a_free_extra_stops_no_mix` compares with every mix, and `test_a_few_cooler_modules_keep_both_limits` needs exactly 63 modules. Both are in `tests/fabric/test_power_limit.py`.

Left: it weighs each part at its best discount, and never swaps a cable for modules. So limits that only such a mix keeps still refuse the wiring.

Cost: none for a wiring that would not be refused.
