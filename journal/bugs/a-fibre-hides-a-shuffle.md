# A straight fibre can hide a shuffle, and so raise a price

Kind: wrong answer. Status: open.

Found by `python -m validation.quotes.solver`, in two of 2,000 rich quotes. An added straight fibre raised the price of seed 930582 by 0.09%, and that of 931205 by 0.32%, for one placing.

Cause: Where no connector is wide, a shuffle is left out of the programme if straight fibres of its length cost less. But in shares its links may take the spare legs of other shuffles, which can be cheaper still.
In 930582 those were of a longer, discounted shuffle. That is mended: a shuffle stays if any like it that is as long is cheaper than the fibres, or has a discount.
931205 has phases, and without the fibre its first phase buys longer shuffles. That the same pruning hides them is a guess, from the parts of the two answers.

To try: keep every shuffle where there are phases. `Ways.between` must then be told apart whether a programme is whole or only has phases.

Test: `test_a_straight_fibre_does_not_raise_the_price_of_phases` in `tests/fabric/test_solver.py`, which is expected to fail.
