# An offer's cut was wrong where its order mixes NICs

Kind: wrong answer. Status: fixed.

Found in tests of the fixes to pricing, before any release had it. Under both `max_cost` and `max_watts`, an order mixed hot and cool NICs, and had a discount of 151,200 on its total. Its result recorded 112,800.
An offer's cut is worked out from that. In the test's case, a quarter off the prices was said to cost 588,000, where it costs 459,000.

Cause: Two fixes crossed. One [let any quote mix its NICs](any-extra-stopped-the-mix.md). The other recorded the discount, from an order that it made again without the mix. Orders in phases were right.

Fix: That order has the mix too. The bill and the exports already did.

Test: `test_a_cut_counts_the_discount_on_mixed_nics` in `tests/report/test_cuts.py`.

Cost: None.
