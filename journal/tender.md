# Choosing parts by their orders

[A solver](orders-by-a-solver.md) has since replaced this search, which last ran at `1ff1c5f8`.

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

## What it costs

Mean and median processor time of `assemble`, which every screen runs once, in ms. The machine was shared and busy.

| Campaign | Wirings | 0.6.0 | Now | Bills |
| --- | --- | --- | --- | --- |
| `examples/16k.yaml` | 150 of a search | 2.4, 1.6 | 2.2, 1.6 | The same |
| `examples/growth.yaml` | 10 textbook builds | 3.1, 3.0 | 4.0, 4.1 | The same |
| `examples/halls.yaml` | 114 textbook builds | 1.0, 1.0 | 1.8, 1.7 | Two fall by under 0.01% |
| `examples/offers.yaml`, `ethernet` | 24 textbook builds | 1.0, 0.9 | 1.9, 1.9 | The same |
| `benchmarks/16k-parts.yaml` | 150 of a search | 2.6, 2.0 | 9.7, 3.4 | 17 rise, by up to 1%, for [whole shuffles](bugs/order-lacked-long-shuffles.md) |

The slowest of the last row took 577 ms, against 12 ms. In an earlier run on that quote's textbook builds, the slowest took 1.25 s, and three bills fell by 12%, 20% and 22%.
Three wirings in four of that search count one choice, and the mean is 1.8.

## What failed

`python -m validation.quotes` holds random quotes to three properties. It found each of these in a first version.

- Only the best start was improved group by group. A NIC whose links needed the owned switches elsewhere was never counted: 5.7%.
- Changing one group at a time cannot move owned switches, since the first step buys more. Groups now trade models: 2.0%.
- A bound is too high where a barred discount is still reached by the links that keep the part: 5.3%. Such a choice is now counted anyway, and links are also steered to a discount that they just miss.
- A longer fibre was taken never to pay. It does where it lifts an order over its threshold: 0.3%.
- The limits were applied to the placing for guessed switches, which refused a wiring whose last placing kept them.
- With 16 sizes of switch, tests of plain cables took a minute each. A model is now left out if a cheaper and cooler one has cages enough in any case.

I expected most wirings of a hard quote to use up any budget of choices. Almost none does. [A few bills](bugs/a-few-bills-are-not-the-cheapest.md) are still not the cheapest.
