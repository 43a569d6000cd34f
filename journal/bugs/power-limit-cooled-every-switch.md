# Under `max_watts`, a plain quote bought the cool model for every switch

Kind: wrong answer. Status: fixed.

The limit is now one row of [a solver's programme](../orders-by-a-solver.md), which also mends what was left. The rest of this entry is about the search before that.

Found in testing. Two cool spines kept the limit for 344,000, and the bill had ten cool switches for 424,000. A licence that cost 1 lowered it.

Cause: a plain quote got one premium on all its switches' power, which changes every kind at once. The search that chooses by kind ran only if upgrades might be saved.

Fix: that search, with [its blends](a-few-bills-are-not-the-cheapest.md), runs whenever the limit binds and cooler parts keep it. The bill keeps the usual summary, so a quote without the limit can still be priced from it.

Test: `test_the_bill_is_the_cheapest_choice_that_keeps_the_limit` in `tests/fabric/test_power_limit.py`. It had pinned the fault, by comparing with 8 choices of one model for each kind of part.
It then compared with all 32 choices by tier, which found three of its eight quotes 2 to 8% too dear. It now compares with every mix of every part, at each of those choices' powers.

Cost: one more search for each wiring whose cheapest parts draw too much. It was not measured alone.

## Like parts were split only to avoid a refusal

The check saw that cost 7.3% for modules, and 2.8% for hot owned switches.

Fix: whenever the limit binds, two outfits are mixed with like parts: the cheapest, and the cheapest that keeps the limit. The knapsack search goes on to ever cheaper sharings, for 2,048 steps.

- A module is swapped by its cage (`pricing/filled.py`). The swap had been by parallel links, which left out twin modules whose links go to two switches.
- A cable may give way to a fibre with modules. Starting from both outfits covers the other way.
- A switch is weighed with its licences. Parts are weighed once at the discounts that the outfit reaches, and once at their best.
- An outfit that mixes NICs may now move cables between phases.

Of 287 random quotes with varied watts that were built at 0.5 to 5% less power, 163 got a cheaper bill, by a median of 1% and up to 20%. None got a dearer one, and one more was built.
Those figures include the gains from [free cages](like-links-share-one-module.md).

Tests: those of `tests/fabric/test_power_limit.py` from `test_a_few_cooler_modules_keep_both_limits` to the one on owned switches.
`test_a_limit_on_power_buys_cooler_modules` had pinned the fault too: it asked for 64 cool modules where 56 do, and now asks for exactly 56.

Cost: the median of those quotes went from 0.18 to 0.28 s, on a busy machine. Pricing with no limit, or one that does not bind, does none of this.

## A refusal named too high a power

A wiring was refused because it "draws 228 W", and was built under a limit of 224. That showed in 2 of the first 120 random quotes.
Blends that cannot keep the limit were passed over, so the coolest of them was never counted. When nothing keeps the limit, blends are now searched for less power than the least so far, with a quarter of a second of their own work.
If that runs out, the figure can still be too high. Test: `test_a_refusal_names_the_least_power_that_builds_the_wiring`.

Cost: refusing nine builds of `benchmarks/16k-parts.yaml` at half their power took a median of 0.41 s, where it took 0.23.

## What is left

Like links are not split between two kinds of fibre, since both ends' cages and the fibre would have to change together. `test_a_few_links_take_a_cooler_medium` has an expected failure for that.
Nor are the cables in a NIC's shared cage split, or switches that take unlike modules in a quote with modules. A mix is chosen by list prices, and not by its phases' present cost.
