# A cheaper, hotter part on offer removed wirings that can keep `max_watts`

Kind: wrong answer. Status: fixed.

Found by the project's own journal. A leaf-spine wiring of 9,910 W was refused as drawing 14,006 W once a cheaper optic was on offer.

Cause: The bill took the cheapest parts whatever they drew, and chose only among protocols.

Fix: If no protocol's cheapest parts keep the limit, parts are chosen under a premium on power, which is not paid. The least premium that keeps the
limit is found by bisection, for each set of the three kinds of part, and the cheapest bill wins. A wiring that could be built before has the same bill.

Test: `tests/fabric/test_power_limit.py` compares with every choice of parts.

Left: Like devices get one model. A wiring that keeps both `max_cost` and `max_watts` only with a mix is refused, and a test is expected to fail for that.

Cost: Such a wiring is priced up to 70 times. `submit --from` builds more wirings again when either quote has `max_watts`.
