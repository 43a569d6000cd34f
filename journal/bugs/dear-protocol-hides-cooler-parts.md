# Under `max_watts`, a dear protocol on offer could raise a bill

Kind: wrong answer. Status: fixed.

Found in tests of files. A wiring kept `max_watts` with cool Ethernet switches for 148,704. Once the quote also had a dear InfiniBand switch, it cost 190,704.

Cause: Cooler parts, and mixes, were tried only if no protocol kept the limits without them.

Fix: Each protocol is priced alone, with cooler parts or a mix if it needs them, and the cheapest bill wins. 0.4.0 stored the dear bill, and an export works
its parts out again. So `as_saved` prices an earlier simulator's result with the one protocol whose cheapest parts give its stored cost and power.

Wrong guess: that stored results would have to say which rule priced them. Their simulator's name already does.

Test: `test_a_further_switch_on_offer_never_raises_a_bill` in `tests/fabric/test_power_limit.py`, and the last test of `tests/report/test_as_saved.py`.

Cost: With `max_watts` and several protocols, more wirings are priced up to 70 times, and built again by `submit --from`. Other campaigns are priced as before.
