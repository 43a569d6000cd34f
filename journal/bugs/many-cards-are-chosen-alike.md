# Neighbouring GPUs with many sets of cards are priced with like ones

Kind: wrong answer. Status: open.

Found by `python -m validation.quotes.solver`. Rich seed 900900 has a price of 1,359,554, and an order of 1,359,367 has been found. Without a NIC that it does not use, its price is 0.04% lower.

Cause: If any NIC's cage is shared by several GPUs, the programme chooses those GPUs' cards together. It lists at most 64 such choices, and past that like GPUs must choose alike. An order that is solved with fewer parts has no such limit.

To try: one choice for all the cards that share no cage, within which each GPU chooses by itself. The programme would then grow with the sum of their sets, and not with the product.

Test: `test_an_unused_card_does_not_raise_the_price_of_neighbours_with_many_sets` in `tests/fabric/test_solver.py`, which is expected to fail.
