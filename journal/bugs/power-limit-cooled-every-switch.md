# Under `max_watts`, a plain quote bought the cool model for every switch

Kind: wrong answer. Status: open in part.

Found by a tester. Two cool spines kept the limit for 344,000, and the bill had ten cool switches for 424,000. A licence that cost 1 lowered it.

Cause: a plain quote got one premium on all its switches' power, which changes every kind at once. The search that chooses by kind ran only if upgrades might be saved.

Fix: that search, with [its blends](a-few-bills-are-not-the-cheapest.md), runs whenever the limit binds and cooler parts keep it. The bill keeps the usual summary, so a quote without the limit can still be priced from it.

Test: `test_the_bill_is_the_cheapest_choice_that_keeps_the_limit` in `tests/fabric/test_power_limit.py`. It had pinned the fault, by comparing with 8 choices of one model for each kind of part.
It now compares with all 32 choices by tier, at each of their powers. Three of its eight quotes had bills that were 2 to 8% too dear.

Left: like devices and links are still split between models only to avoid a refusal. The tester saw that cost 7.3% for modules, and 2.8% for hot owned switches. `test_a_few_cooler_modules_keep_both_limits` has an expected failure for that.

Cost: one more search for each wiring whose cheapest parts draw too much. It was not measured alone.
