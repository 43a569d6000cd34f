# With shuffles, an order could cost less than its floor

Kind: wrong answer. Status: fixed.

Found by `python -m validation.quotes.solver`, in one of 500 quotes, by 0.2%. That understated it. An order below its floor was called the cheapest and its floor was lowered to it, so the check saw only what another line disproved.
Two more of those quotes had an order below their own price, by 0.5% and 4.6%. And with the programme mended, 167 of the 439 orders became cheaper, by up to 15%, so many of the 356 proofs were false.

Cause: A leg of a shuffle or splitter may be plugged into a module of fewer lanes than it could light, and one with single lanes at both ends serves as a plain fibre. The checker and the outfit allowed both. The programme allowed neither.

Fix: [Each end's connectors choose their own width](../orders-that-keep-their-floor.md). The check now holds each order to its price.

Test: `test_no_order_costs_less_than_its_price` in `tests/fabric/test_solver.py`.

Cost: The pooled programmes of `benchmarks/16k-parts.yaml` have 2% more variables.
