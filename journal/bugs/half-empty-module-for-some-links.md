# A module that some links need was also bought for links that left it half empty

Kind: wrong answer. Status: fixed.

Found in tests of bills, which priced 1,200 random wirings and quotes with 0.6.0 and with [the tender](../tender.md). Two bills had risen by 0.8% for this reason.

Cause: a link takes the assembly with the least share of parts, and a twin-port module's share is half its price. The search corrects that by barring the module, but for all links at once.
That gives no choice if some links need it, and a dear one if they must fall back on optical cables.

Fix: after the search, the links of each pair of ends are tried without each module, and a change is kept if the order then costs less.
Barring the module for all the links that could do without it mended neither bill.

Test: `test_a_twin_module_that_some_links_need_is_not_bought_for_others_to_leave_half_empty` in `tests/fabric/test_tender.py`.

Cost: on a shared machine, the median `assemble` went from 0.8 to 1.2 ms for 114 wirings of `examples/offers.yaml`. For 153 of `benchmarks/16k-parts.yaml` it went from 4.6 to 4.7 ms,
and the mean from 165 to 194 ms. None of those bills changed.
