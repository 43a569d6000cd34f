# Under `max_watts`, a dear protocol on offer can raise a bill

Kind: wrong answer. Status: open.

Found by the tester of files. A wiring kept `max_watts` with cool Ethernet switches for 148,704. Once the quote also had a dear InfiniBand switch, it cost 190,704.

The cause: cooler parts are tried only if no protocol's cheapest parts keep the limits. A `max_cost` below the dear bill brings the cheaper one back.

No fix was tried. `needs_cooler_parts` would have to hold whenever the cheapest bill draws too much. But 0.4.0 stored the dear bill, and an export works its
parts out again, so it would then differ from the stored cost. The stored results would have to say which rule priced them.

The test is `test_a_further_switch_on_offer_never_raises_a_bill` in `tests/fabric/test_power_limit.py`.
