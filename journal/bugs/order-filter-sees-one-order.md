# A filter on the order saw only one order of each wiring

Kind: wrong answer. Status: fixed.

A new user found it on 128 GPUs, with `ownership` and a discount. `shortlist --max-order 286k` dropped a wiring whose order was 287,696, and picked one that cost 15% more to train on. Under `limits.max_order` of the same figure, that wiring is ordered for 285,551 and wins.

Cause: A result has one bill, the cheapest over the fabric's life, and a filter compared that. The limit is part of the solver's problem, so it can buy parts that cost less now and more to run.

| Cure | Verdict |
| --- | --- |
| Save each wiring's least order too, and save a second order for each cap | It doubles the pricing of every searched wiring. It also needs a new column in the race, orders that are not keyed by their wiring, and an audit of those. Other parts may change a wiring's racks and its failure rates too, which an order alone does not tell. |
| Bound the least order from the saved cost | The bound is the cost over one plus the worst part's share of running costs. An owned switch makes that share infinite. |
| Solve capped orders at each request, and save none | Nothing could be settled, and two exports could differ. |
| Put the question to a future that has the limit (chosen) | The pick is the limit's by construction, and its orders are saved and audited like any others. |

The copy takes over bounds too, which other futures do not: the wiring that beat a bound may be over the cap. It does not search, so it keeps its campaign's verdict on the search.
At first it had a budget of one evaluation. Under a cap that no wiring kept, it hunted for that one for over 220 s, which the tests' loose caps never showed. It now has no minutes either.
It is named by the cap, the number of wirings and the proposals, so an extension or a new proposal makes another.
No copy is made if the best of each offer passes the filter, since a cap only makes wirings dearer. That is settled without the cap first. Nor is one made for a cap that `check` would refuse, which is what a page sends while a figure is half typed.

The cost is a new quote's, for each cap that binds: its time, and its room in the store. `python -m benchmarks.buyer SIZE cap` ran once at each size, with 600 evaluations. A new cap took 6 s at 288 GPUs on four cores, where nothing kept it, and 14 to 16 s at 16,416 on seven. The same cap again took 0.2 s at most. A campaign of 100,000 was not timed.
Where no copy can be made, as for a viewer or an archive, the pick is provisional.

`--max-watts` had the same fault, and has [since got the same cure](power-filter-goes-by-the-price.md).

## A refusal quoted the usual order

A wiring that no parts bring under the limit was refused with 299,188, where it missed by only 550. When nothing kept the budget, both the price and the order fell back on no budget.
Now both fall back on the smallest order, and an order that whole parts push over the cap is tried again under a lower one.
On 28 rich quotes with high running costs, a cap just over the figure of the last refusal was always kept. In 5 of them a cap a little under it was kept too, since the search for an order is not exact.

Tests: `tests/service/web/test_capped_orders.py`, and two in `tests/fabric/test_ownership.py`.
