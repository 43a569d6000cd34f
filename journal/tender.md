# Choosing parts by their orders

## The problem

Parts were chosen by estimates, before lengths, phases and limits were known. One more line in a quote could raise a bill by [61%](bugs/dearer-nic-for-an-unused-module.md),
[24%](bugs/phases-chose-parts-by-an-unreached-discount.md) or [19%](bugs/short-splitters-got-long-reach-modules.md), or [refuse the wiring](bugs/short-reach-nic-refused-a-wiring.md).

## The design

Choosers only propose. `fabric/tender.py` prices each proposal's orders, applies the limits and keeps the cheapest.

`pricing/outfit.py` proposes by branch and bound. A choice names the NICs and the switches, and bars some rates: a rate is a link's part at one of its discounts.
Each link takes its cheapest assembly that is left. Counting shares of parts gives a bound that barring can only raise, so a quote's search covers those of its smaller quotes without visiting most.

| Option | Why not |
| --- | --- |
| Mend each estimate | Five finds had four estimates between them, and about 20 dearer bills had no known one. |
| Price the quote again without each line | It takes about 20 pricings for every wiring, and misses two lines that must go together. |
| An integer program | Upgrades and lengthening pass from device to device, so it needs a variable for each link. |
| A variant of the catalogue for each choice | Each starts with cold caches. Bits of one integer share them. |

Those were judged, and not built.
