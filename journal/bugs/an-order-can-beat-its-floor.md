# With shuffles, an order can cost a little less than its floor

Kind: wrong answer. Status: open.

Found by `python -m validation.quotes.solver`, in one of 500 quotes. Without the line `smf2`, rich seed 800499 has a price of 816,491 and a checked order of 814,829. With it, the stated floor is 816,519, which that cheaper order disproves.
An order that is below its floor is called the cheapest, which is then not proved.

Cause: not traced. The order must use a seating that [the programme](../orders-by-a-solver.md) leaves out. The likeliest is a shuffle's leg with one link, which the outfit may plug into a module of one lane, where the programme always takes a wide one.

To try: let a shuffle's leg have a width of 1 in `pricing/ways.py`, and measure what that adds to a price's time.

Test: `test_no_order_costs_less_than_its_price` in `tests/fabric/test_solver.py`, which is expected to fail.
