# A cheaper, hotter part on offer removed wirings that can keep `max_watts`

Kind: wrong answer. Status: fixed.

Found by the project's own journal. A leaf-spine wiring of 9,910 W was refused as drawing 14,006 W once a cheaper optic was on offer.

Cause: The bill took the cheapest parts whatever they drew, and chose only among protocols.

Fix: If no protocol's cheapest parts keep the limit, parts are chosen under a premium on power, which is not paid. The least premium that keeps the
limit is found by bisection, for each set of the three kinds of part, and the cheapest bill wins. A wiring that could be built before has the same bill.

With `max_cost` too, two kinds of wiring were still refused. One keeps both limits only with a mix of models: `fabric/pricing/mixing.py` now shares like
devices and cables out among models, by the branch and bound of `fabric/pricing/knapsack.py`. The other needs one protocol's cooler parts, which were not tried if
another protocol's dear ones kept the power. A mix is sought only for a wiring that would be refused, so no other bill changes.

Wrong guess: that each length of cable could be a group of its own. Their equal sharings used up the limit on steps, so groups with the same differences are one.

Test: `tests/fabric/test_power_limit.py` compares with every choice of parts, and with every mix.

Left: where a switch could run out of cages, cables change model only in bundles of parallel links that fill whole cages. The search has a limit on steps,
which only limits with less than one part's price to spare can reach.

Cost: Such a wiring is priced up to 70 times. `submit --from` builds more wirings again when either quote has `max_watts`.
