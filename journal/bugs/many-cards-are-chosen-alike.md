# Neighbouring GPUs with many sets of cards are priced with like ones

Kind: wrong answer. Status: fixed.

Found by `python -m validation.quotes.solver`. Rich seed 900900 has a price of 1,359,554, and an order of 1,359,367 has been found. Without a NIC that it does not use, its price is 0.04% lower.

Cause: If any NIC's cage is shared by several GPUs, the programme chooses those GPUs' cards together. It lists at most 64 such choices, and past that like GPUs must choose alike. An order that is solved with fewer parts has no such limit.

The fix: a GPU's sets of cards are sorted by the ports that they put in shared cages. Neighbours choose their sorts together, and each then chooses within its sort by itself. That seed's price is now 1,358,971.
A quote with no shared cage has the same programme as before. Like GPUs still fill shared cages alike past 64 joint sorts, which takes four GPUs to a cage, or nine sorts each.

Test: `test_an_unused_card_does_not_raise_the_price_of_neighbours_with_many_sets` in `tests/fabric/test_solver.py`.
